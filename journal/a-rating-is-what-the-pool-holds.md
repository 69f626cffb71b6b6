# A rating is what the pool holds

**Problem.** Promise 2 has two sides. A pool must hold its rating, and a pool of 30 machines or more must be rated for at least 80% of its limit.
Where the planner's figure came out under 80%, it raised the figure. A rating was then no longer evidence of anything, and the checker's clause could never find a fault in the policy or the rehearsal.

The floor had five parts, which we found by removing them:

| where | what it overrode |
| --- | --- |
| `minRating`, at 80%, or 60% with huge queries | The allowances for luck, and the trials of a sparse pool. Four more trials, with less kept back from each deadline, vouched for it |
| the same, again for the pool as if it had no zones | The rehearsal of a zone's small cell |
| `usableShare` | The reserve and the jitter, which the cluster had *measured* |
| `leaveOutUnready` | The capacity that shared machines lack while they load, also measured |
| `rateVersions` | That last lift, for each model, since the pool's rating "may be more than it holds" |

**Choice.** `rating = limit × efficiency × usable share`, with no floor. All five are gone.

## What came out under 80%, and why

With the floor simply removed, 5 of the simulator's tests failed, and 2 of the planner's. So the floor bound less often than we had guessed. Each was traced to its cause.

| case | rated, of the limit | who was wrong | what was done |
| --- | --- | --- | --- |
| 57 to 105 slow machines in three zones | 58 to 79% | **The rehearsal.** It played one cell alone, but a cell passes what it has no room for to another zone | A cell that holds under 88% is rehearsed again with its neighbours. 10 of 10 zoned schedules then kept every promise, and so did the two that had failed |
| 30 machines, with one query in ten of 2,000 products | 78% | **The allowances.** The starting reserve came on top of a sixth of the pool that stands idle for bursts | One more trial, at 2.7% over the rate. If it keeps the promise, the pool has that reserve already. Now over 80% |
| Shared machines during a rollout | 79.7% | **The allowances.** The reserve is meant to pay for loads, and the loads were left out as well | The larger of the two is left out |
| Shared machines, as a zone returns | 73 to 79% | **The estimate.** The placement leaves a new zone idle while it loads, if the others can carry the load. That choice was counted as a lack of capacity | The rating uses the division of a load that fills the pool (`place.Utmost`) |
| Shared machines, of which a third or more are new | 73 to 79%, for 2 to 8 s | Nobody | Known issue |
| 42 machines, with one query in ten of 10,000 products | 65% | Nobody, though the rating is cautious | Known issue |
| Hosts that are frozen a tenth of the time, behind a long path | 73 to 75% | Nobody | Known issue |

Of the schedules with shared machines (seeds 1 and 13 to 26), 8 of 15 were under-rated for some seconds before `Utmost`, and 3 of 15 after it. With the floor, none of those were.

## Where two clauses can't both be met

**A new machine must count 10 s after it boots.** In the three schedules that are left, 13 to 29 machines join a pool of 30 to 41. Each takes up to 9 s to load a model, and is a sixth slower while it loads the next. No placement makes that pool four fifths useful in 10 s.

**Queries that are nearly huge.** The 42 machines have room for 10 of their largest queries in a deadline, so the clause asks for 80%. Each figure is from 16 rehearsals of about a minute.

| load, of the limit | 65% | 72% | 76% | 80% | 84% |
| --- | --- | --- | --- | --- | --- |
| missed in the worst window of all | 0 | 0.6% | 1.0% | 1.2% | 1.4% |

At 80% only 0.013% of the products are missed. But three large queries are a window's whole 1%, and they are refused together when a burst has filled the pool. No order of work cures that. A run of 30 s at the lifted rating usually passed, which is why the floor looked right.

**Hosts that stall very often.** `rated-noisy.yaml` offers 7,400 queries a second.

| rating | in time, of the load | in time, of those admitted | broken |
| --- | --- | --- | --- |
| 6,371, lifted | 85% | 94.3% | `2.shedding` |
| 5,620 | 77% | 97.3% | `2.shedding`, `2.under-rated` |
| 5,717, and the cell's own bound | 85% | 96.5% | the same |

No rating holds there. In the second row the lower rating cost a tenth of the goodput, because a cell whose answers are late turns what it scores beyond its rating into margin. It now stops that at 80% of its measured capacity, so a low rating refuses nothing more.

## What failed

- **Judging a sparse pool's eight long trials by the promise's 1%,** and not by 0.6%. It looked like luck counted twice. The 42 machines' rating didn't move, and four GPUs then broke a window at their rating. A pool of seven also failed a tenant. Reverted.
- **Adding the allowances in quadrature,** as independent risks, was only worked out. It would raise `peak`'s rating by about 1%, out of the margin that real hosts need.
- **Never rating a pool under an earlier, smaller one,** in a running cluster, was dropped too. A slow second server of a real model does lower what a pool holds, so that would be another floor.

## What is left of the clause in the planner

- A large pool with huge queries isn't searched for a rate at which it holds for hours, since it has none. See [huge-queries](huge-queries.md).
- A small undeclared class that would take the rating under 80% is left out of the rating. That protects the other callers' promise, and raises no figure for the mix that is rated.
- The reserve stops at 25%.

All 30 tests of the known issues on ratings were played again afterwards, with the dispatchers rated by measurement too, and all still fail. So the floor was the sole cause of none.

## Cost

`peak` still plans for $499.5 a billion, and `market --scale 0.1` for $459.7, on the same pools. A pool near 80% now takes at most two more rehearsals, where it took up to two and four trials.

| `go run ./tools/countconsts` | before | after |
| --- | --- | --- |
| `internal/control/plan` | 134 constants, 5,900 lines | 125, 5,924 |
| `internal/control/pool` | 27, 2,314 | 26, 2,310 |

The lines didn't fall, since a rehearsal of several cells takes as many as the floors did.
