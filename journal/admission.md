# Admission from what is observed

**Problem.** On hosts that stall, a cell refused most queries while its machines idled. Dropped hedge copies lowered a `trust` factor to
0.2, and a cell that couldn't afford its margin cut the wait to a quarter again. With both deleted the cell no longer collapsed, but a
tenth of what it admitted was late: those queries had waited in a full queue, and had no time left for a stall.

All figures are from `sim` under `pack`, one run each. The scenarios are in `lab/sim/testdata/cases`. Other parts of the
system changed between rows, which moves a figure by up to a point.

| | `lost-zone-noisy`, scale 0.1 | `rated-noisy` | `overload-noisy`, a second | `overload-stalls`, admitted in time |
| --- | --- | --- | --- | --- |
| `ae0c69b` | 20% | 37% | 6,300 | 98.1% |
| no `trust`, no shorter wait | 61.2% | 84.2% | 13,600 | 97.3% |
| that, with idle slots as room | | 84.6% | 13,560 | 97.2% |
| or with a third of the queue in an overload | | 86.6% | 14,100 | 98.3% |
| all that was kept, but for idle slots | 63.0% | 85.9% | 14,180 | 99.5% |
| all that was kept, but for the half-full queue | 63.4% | 86.7% | 14,250 | 99.4% |
| **all that was kept** | **64.9%** | **87.6%** | **14,200** | no violation |

`capacity-zero` went from no answers for 35 s to 99.9%: admission renews an estimate that is overdue, where only a queue did before.

## What was kept

- **A cell is jittery** from a jitter of a tenth of the deadline, and not 0.15. In an overload it keeps a fifth of the usual queue.
- **Idle slots count as room** against that cut, since the burst after a stall is admitted before any of it is matched. Counted on top of
  the whole room, they let in stale queries after a long stall, and made over 1,000 batches in the next deadline.
- **Refusals no longer deepen an overload.** Without a replacement, a cell at 1.07 times its rating kept a full queue, and over 1% of the
  admitted expired in it. So a queue that is half full lowers the load at which an overload begins, from 1.04 to 0.98 of capacity.
- **The cut for a short queue no longer adds to the small cell's reserve.** Together they left almost no room, which a test for lulls hid by
  taking each stall of a client for one.

## What was tried and dropped

| option | result |
| --- | --- |
| CoDel: shorten the queue whenever it stands, with no estimate of load | 88.2% on `rated-noisy`, and as good on the other large cells. But a small cell's queue also stands below its rating: 40 random pools were rated 3.4% lower, and 16 broke a promise against 11 |
| shorter batches on jittery hosts, down to 0.3 of the deadline | a quarter more batches, and 4 points less on `rated-noisy` |
| taking the jitter off every query's wait | `overload-noisy` 14,200, but `rated-noisy` 77% |
| an overload from 0.95 or 1.0 of capacity | `rough` at scale 0.05 had 98.8% against 99.4%; or `rated-noisy` had 82% |

## More load never gives less

In-time products as a multiple of the rating, at scale 0.1, from 5 to 15 s:

| load | 1 | 1.1 | 1.5 | 3 |
| --- | --- | --- | --- | --- |
| `peak` | 1.000 | 1.039 | 1.040 | 1.038 |
| `rough` | 0.988 | 0.978 | 0.992 | 0.994 |

At three times the rating `rough` breaks `2.shedding` on each of three seeds, with 97.5 to 98.1%. Late and expired queries explain at most two thirds of
that. The rest are refusals that came too late to count as given at once, as they do when a dispatcher is frozen.

## On other workloads

`tools/compare` drew 60 random scenarios that I had not tuned on, from seed 501. The checker and the planner also differ between the two builds.

| | `ae0c69b` | now |
| --- | --- | --- |
| in time, mean of the 22 with noise and no more than the rated load | 98.6% | 99.0% |
| in time, mean of all | 90.1% | 90.3% |
| better, worse by half a point | | 12, 8 |
| broke a promise | 13 | 15 |

So the gain is mostly in large cells. Small cells on hosts that stall still break `2.shedding`.

## A mild overload on hosts that stall

`bad-hosts` at scale 0.1 runs 7% over its rating while its reserve boots. Its worst window was at 99% or just under, as chance had it, since a cell gave goodput up for margin only from 10% over. It now does from 4%.
In the first 30 s, seeds 1 and 2 had 5,390 and 3,617 queries late or expired, and now have 3,526 and 3,279. They refuse 19,000 and 8,000 more of 900,000.

Halving the gain of that loop as well gave 4,238 and 3,483. Neither mends `overload-noisy` on seeds 5 and 6, which stay at 98.2 to 98.7%.
