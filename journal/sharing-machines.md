# Sharing a machine's time among models

## The problem

A machine ran one version of one model. `many-models` has 100 models, and at a tenth of its scale the smallest has 55 queries a second, which is a twelfth of a machine.
Two machines for each cost over $80 an hour, where the same traffic for one model costs $19.80. This entry is about the serving half: given which versions each machine holds, which batch runs next?

## What others do

We read the abstracts of Shepherd and Symphony again for this. Nexus and Clockwork are from memory.

| system | idea | here |
| --- | --- | --- |
| Nexus | A plan gives each model whole GPUs, or a fixed turn in a cycle | We tried its simplest form, fixed groups of slots. It lost |
| Clockwork | One scheduler predicts every worker, and fills each just in time, by deadline | A cell already works so. We kept that |
| Shepherd | Streams are predictable once they are grouped, and a large batch may preempt a small one | A cell is the group. Our calls can't be interrupted, so we bound their length |
| Symphony | A batch waits for as long as its deadline allows, so that it grows | We wait a fifth of the deadline. It gains little |

## The experiment

`TestAHundredModelsKeepTheirShareThroughAFlood`, in `internal/serve/dispatch`, runs real dispatchers, workers and a client in virtual time for 20 s. It has the catalog, classes and shares of `many-models`, and places the models greedily.
Its flags, such as `-hundred.load`, choose the case. Load is a share of the pool's limit. Each figure is one run with seed 1. The worst model's share moves by about 0.002 with the seed.

## Fixed groups of slots, or sharing in time

With fixed groups, every slot belongs to one model and runs the usual policy. Each model gets one slot, and the rest go to whichever is busiest. That flatters the design, since it ignores memory and the second zone.
It needs no new scheduler, so it stays committed as a layout of the test: `-hundred.fixed`. This is the worst model's share in time, on 7 accelerators and 43 four-slot machines in one cell:

| load | 0.3 | 0.4 | 0.5 | 0.7 | 0.92 | 0.95 |
| --- | --- | --- | --- | --- | --- | --- |
| fixed groups | 0.991 | 0.971 | 0.947 | 0.863 | | |
| sharing in time | | | | | 1.000 | 0.999 |

A model with one slot has to absorb its own bursts, and one query of 1,000 products takes that slot for half of the deadline. Sharing in time carries three times the load.

Nothing plans the balance among machines. A large model is on many of them, so its queue stays young. On a busy machine the small models' queries grow older than it, and go first. So the large models flow to wherever there is time.

## The rules, and what each gains

Each row changes one rule. The table has the worst model's share in time, and in the last column the share of all queries. These runs have three cells, which is the hard case: a small model has one machine in a cell.

| | mixed pool at 0.92 | 45 accelerators at 0.80 | mixed at 0.90, with a flood | mixed at 1.00, all queries |
| --- | --- | --- | --- | --- |
| all rules | 0.994 | 0.992 | 0.993 | 0.947 |
| a stale queue still admits | 0.994 | 0.939 | 0.967 | 0.834 |
| a version over its rating doesn't yield | 0.994 | 0.992 | 0.941 | 0.946 |
| few slots give no urgency | 0.987 | 0.987 | 0.990 | 0.947 |
| they give four times as much | 0.992 | 0.922 | 0.990 | 0.946 |
| no wait for a fuller batch | 0.995 | 0.988 | 0.992 | 0.945 |
| a batch takes at most a quarter of the deadline, not half | 0.870 | 0.991 | 0.972 | 0.915 |
| no such bound | 0.992 | 0.992 | 0.995 | 0.950 |

The bound gains nothing where deadlines are alike. With deadlines of 25 ms and 500 ms on one accelerator, the urgent model has 77% in time without it, and over 99% with it.

Two changes came after that table. A short queue may now grow staler than a long one, which halved the refusals beside the flood, from 0.08% to 0.03%.
A yielding version's queue now holds twice as much, which took a model at 14 times its planned load from 99.4% to 100%, at no cost to the others.

Cells matter more than any rule. With 45 accelerators the worst model has 0.998 at a load of 0.88 in one cell, and only at 0.75 in three.

## Wrong guesses

- **That waiting for a fuller batch would decide the result.** Under load a small model's queries wait for their turn anyway, and that fills their batches.
- **That admission could go by the capacity of a version's machines.** Every version then counts on all of the same time. Nothing was refused, every queue stood at its deadline, and every batch was short.
- **That a version over its rating should always go last.** A large model always has work, so the other starved on a pool with time to spare. A model at six times its planned load had 90% in time. It has 98 to 99% now that it goes last only behind a version that is falling behind.
- **That the usual learning would cope with a machine that loads.** It learned the 20% in two batches, but took the slowdown for throttling, and rested the machine to find out. A small model whose machines both began to load had none left.
  In `many-models` the worst window was 93.4%, and it was 99.5% once a reported load excused the slowdown. The leader also rented for the lost speed, so summaries leave it out.
- **That queries which go whole could keep their own policy beside this one.** Each version's would take free slots in a fixed order, so a flood would starve the later ones. They now wait in a second queue of the same scheduler.
  A flood of 8,000-product queries still cost the others 1 to 3.5%, until a yielding version was limited to one such batch at a time.

## Invariants, and what they cost

- **A batch holds one version.** Each version has its own queue. The batch and its result name the version, at 8 bytes each. A worker fails a batch of a version that it doesn't hold, and a dispatcher drops a worker whose result names another.
- **A version stays loaded until its last job has ended.** The dispatcher stops its batches before it passes the order on, and the worker waits for those that it has.
- **A failure belongs to a version on a machine.** Ejection and probes are kept for each such pair. A machine is reported as failing only if all of its versions do.
- **A Match visits no version but those of a ready machine.** Matching took 1.0 µs a query with 100 models, and 2.4 µs with 1,000 on the same 50 machines. Each then holds 40 versions in place of 5, and the batches are smaller.
- **One model is served as before.** `sim peak --scale 0.1` printed the same report, with the same number of turns.
  The dispatcher's part of the CPU samples of `sim peak --scale 0.3` rose from 17.4% to 19.4%, over three runs each, and fell to 18.0% once a machine's only holding was stored beside its worker.

The loop that picked a machine, and the test of room, were separate code for shared machines. [One matcher](one-matcher.md) has replaced them, and has changed some of the rules above.

## Limits

- A query that goes whole can't be cut. If it takes longer than another model's deadline, that model misses unless it has another slot.
- Shared machines always use the default policy, and have no express path for rare, very short deadlines.
- A summary lists every model's load. With 1,000 models, reading one cell's summaries took 7% of a core.
