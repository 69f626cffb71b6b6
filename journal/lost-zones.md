# Losing a leader, dispatchers and machines together

Figures are from the simulator under `pack`, one seed each, unless a row says otherwise.

## A silent dispatcher

The leader learns of machines only from dispatchers. One that falls silent may be dead, or serving and only cut off from the
controllers, and the first rule waited for it either way. In `lost-zone.yaml` at scale 0.1 the new leader waited for ever:
73% of queries were in time, then 26%, and nothing was replaced.

| option | why not, or the result |
| --- | --- |
| Believe it lost once half of its machines show up elsewhere (the first rule) | The pause takes 60% of the machines, so too few show up. If a zone holds a dispatcher and exactly its machines, none does |
| Believe it lost after a timeout | One of three dispatchers, cut off from the controllers alone, would take a third of a healthy pool out of the rating and have it released |
| The leader dials it | A frozen or cut-off host looks the same as a partition |
| **It reports through a peer that has a leader, and silence on both paths is loss** | No violation at scale 0.1 or 1. The rating falls within 8 s, and 99% is back after 68 s, of which 60 s is an accelerator's boot |

Only the last was built. It also removed two guesses: where a machine went when it left for a silent dispatcher, and two minutes of
extra patience for every machine while any dispatcher was silent. A death in a cell that is cut off from the controllers is now seen.

A dispatcher that reaches neither a leader nor a peer sends its machines away, since it will be taken for lost. Silence counts only
while the leader hears some dispatcher. With every dispatcher silent, a partition and a loss can't be told apart, and the rating stands.

## A leader that is cut off

It used to step aside blindly, once a minute at most, and never while it knew of a notice. During an outage of the cloud each controller
used up its turn. If the leader alone was then cut off, a budget cut to $0.70 left the ledger at $1.25 for the rest of the run. Each new
leader also forgot the notices, and rated reclaimed machines.

Stepping aside without a limit would take 6 s a controller, too long with five. Now the leader saves what it lacks, and a follower that
has it asks for the leadership. In an outage no one does. Dispatchers repeat each notice in every summary, so a new leader needs no cloud
to know it, and a machine that no dispatcher has claimed in this term can't raise the rating.

My first version took over at the first answer from the cloud. When an outage ended for everyone, that replaced a sound leader and
restarted its clocks, which delayed replacements by 13 s. A follower now waits 750 ms.

## Controllers that return together

When five controllers restarted on 8 cores that also served 29,000 queries a second, each planned the first pool to warm its cache,
which takes 4.8 s of CPU. Real processes, on a host that others were using; the figure is the worst second near the restart.

| | in time |
| --- | --- |
| as it was | 74.9% |
| the controllers at nice 8 | 94.6% |
| the controllers at idle priority | 99.9%, but Raft would starve on a busy host |
| no warming | 99.8% |
| **no warming, and a quarter of the cores for a controller** | 99.8, 99.4 and 98.4%; the last run had 99.1% before the restart |

The quarter covers the same burst from a leader that plans for new traffic.
Two later runs of the whole case had 99.6% and 95.6% in that second; in the worse one, other work on the host took seconds with no event
down to 95.1%.
