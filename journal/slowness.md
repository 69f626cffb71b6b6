# Four ways to deal with delay

**Problem.** The dispatcher had grown a reaction for each kind of slowness that had been seen, and some existed to undo another's side effect. It still missed
99% on shared hosts, and one slow call could take a machine out of work for ever. [Margin](margin.md) is the larger part of the answer. This is the rest.

| was | is |
| --- | --- |
| the cell's link and its two quantile trackers, each client's jitter, detours, tardiness, held margins, the clock skew of workers | one `delay.Path` for each machine and client |
| strain, its resting lag, futility, parking with an edge and wariness | `limit.Limit` |
| a detour's rest, the rest after failures, blame by lag, blame by stalls, strikes, closing, giving | `outlier.State`, for machines and for the dispatcher itself |
| beats to overdue machines, their grace, lenience, the hung model, retrying a silent machine's calls | a call is overdue or its machine silent, and it is hedged |

Counted that way, 23 reactions in `dispatch` became 4, with 6 smaller ones around them: probes, the aim, slow beats for parked machines, wider turns at the limit, a lower
weight for a cell that refuses, and passing on the queue. **The goal of half the constants was missed.** Named constants, by a script over `const` declarations:

| | `dispatch` | `match` | `route`, `registrar`, `worker` | `delay`, `limit`, `outlier` | all |
| --- | --- | --- | --- | --- | --- |
| `ea6c255` | 92 | 89 | 87 | | 268 |
| now | 80 | 102 | 94 | 20 | 296 |

The first version of the limit had 7. Each of the others came from a real run, below. [pack-mechanisms.md](pack-mechanisms.md) has the policy's own count.

## The estimator

It ranks a path's last 16 samples. A mean and deviation, as in TCP, was the other option, and wasn't built: one stall of 200 ms would set it for seconds.

- **Results that come together are one sample.** A four-slot machine's results met one stall, counted as four bad outcomes, and ejected it. Counting them once took
  `shaky` from 99.80 to 99.84%, and the starved host below from 45 to 56%.
- **I rebuilt the fault that I was removing.** The policy kept its own average of the paths, and updated it with each result. One bad start made it 169 ms, no call fitted,
  and so no result came. It now keeps nothing, and idle machines' beats refresh their paths.

## The limit on calls

It limits the machines at work, weakest first, because each costs its hosts about one write a deadline whatever it scores. `sim peak --scale 0.4 --cores 4
--core-speed 0.85`, where `ea6c255` has 47%:

| each on top of the last | in time |
| --- | --- |
| the limit never engages (measured last) | 39% |
| a cut of a fifth whenever most results are late | 36% |
| baselines from idle beats, capped allowances, and parked machines beat once a second | 54% |
| the cut follows the delay; one sample a turn | 53% |
| larger calls, and turns further apart | 59% |
| cut only for congestion that lasts and loses a quarter of the queries | 57% |

Parked machines' beats alone had cost 0.85 of the 4 cores. What is left is the cost of each query, refused or not: dispatchers and load generators take 2 cores
before any call is made. **70% is out of reach there.**

**Wrong guess:** that delay and misses together mean that we cause them. On 49 shared hosts that were 45% busy, one review in ten looked congested. The limit cut,
cured nothing, and refused: 85.9% in time with it, and 94.5% without. Hence the last row. [ordinary-hosts.md](ordinary-hosts.md) has those runs.

## Ejection

A probe is a small call whose scores nobody waits for. A real query as the probe was the other option: it needs no sample, but each probe of a machine that is 100 times
slow would be a miss, and a cell with every machine ejected gets no query at all.

| | `ea6c255` | now |
| --- | --- | --- |
| `slow-once`: every machine 10 times slow for 100 ms | nothing ever after | 142 missed |
| `slow-one-of-four` | 72% | 99.97% |

That gain is the probes' alone. Ejection for a slow path gains nothing in `shaky`, where no host is worse than another. It is for hosts that are: with two of 18 starved,
they get a third fewer calls and 2.5% of queries are missed. A first version ejected accelerators when *all* paths were slow, so a result is now judged against the cell's.

## Hedging

The overdue call's parts go back to the policy, and a bit for each product says whose scores came first. Later is better than I expected. `shaky`, 40 s:

| hedge with this much of the deadline left | 0.42 | 0.36 | 0.25 | 0.2 |
| --- | --- | --- | --- | --- |
| in time | 99.77% | 99.81% | 99.92% | 99.91% |
| queries hedged | 2.2% | 1.8% | 0.9% | |

Each hedge spends capacity that was margin for everyone. Under 0.23 a small pool has no time left to rerun the call, so that is the setting, plus a round trip.
It pays where the margin is gone on some machines only: with a tenth of them on an erratic path of up to 22 ms, 98.4% were in time when a bug kept hedges from firing, and over 99.5% with them.
A call that has been sent isn't cancelled, since a machine can't stop one. What is still queued of the losing attempt is dropped.

## Still open

On shared hosts the new query path is no better than the old: it refuses much of what the old answered late. After the loss of a zone there it answered a fifth to a third
of the load, where its rating allowed two thirds. Counting refusals toward the limit's first cut was the suspect, and taking that out changed nothing. The next
suspect is admission: high jitter cuts a cell's queue to a quarter, and drops can cut it to a fifth of that. That hasn't been tested.
