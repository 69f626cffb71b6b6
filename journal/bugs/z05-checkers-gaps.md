# Z5: where the checkers were looser than the promises

- **Found by:** a reading of both checkers against the promises. Random faults on varied traffic found the one wrong verdict.
- **How it showed:** In planted records, which passed.
- **Cause:** Each allowance was written for 60 ms and one class, or to make one run pass, and was wider than its reason.
- **Tests:** `lab/check/strict_test.go`, and the last plants of the audit's `selftest.go`. Each plant passed the earlier checker.

## Closed

| checker | it passed | now |
| --- | --- | --- |
| both | A second response after 5 s, while the first attempt was still open | A violation |
| both | `unavailable` when only graceful restarts were in the way | It needs a fault or a stall |
| both | Any release just after a cut, however many | Only of a machine that the resulting pool had no room for |
| `lab/check` | Misses of any class, and a rating that was too high, for the run's longest deadline before each fault | A class gets its own deadline, a window the longest then in use, and the rating none |
| `lab/check` | A needed machine that was drained, and not yet released at the end | It is judged |
| `lab/check` | A rating that left out a dispatcher which was cut only from the controllers or the registrars | It survives while a peer can relay |
| `lab/check` | A cut's 10 s stood still while the bucket held up to 3 s of refill | They grow by the wait for the tokens that were needed, and by no more than before |
| audit | A stock request accepted after under 2 s behind a partition, and a prediction for one that waited at a frozen gateway | Violations, past two deadlines or, for a partition, 2 s |
| audit | Any misses in under 10 s of judged time, or in a class or quartile of under 1,000 queries | They are judged |
| audit | A rating that left out warned machines for a whole notice | They count until its last 10 s |
| audit | A fixed demand excused for the slowest boot of the whole run | Only for the machines that followed the setback |
| audit | A new request while a cut was pending | A violation |
| `lab/check` | An acknowledged rollout or rollback that was undone. The record had neither | `3.latest-change` judges them as it does a budget |
| `lab/check` | A cut that released too many machines, and rented the same type again | A violation, if nothing else happened |
| storms | No recovery was asked of a cloud with habits | It is |

One verdict was wrong the other way. A flood that began in the second half of a 10 ms bucket had its first queries judged as at the rating, so its class failed on a handful of rightful refusals.
A bucket is now above the rating if a flood takes it there at either end.

A second reading planted three violations that the earlier checkers caught, and that these changes and [Z6's](z06-stand-ins-given-back.md) let pass. Each is caught again:

- A cut's releases trickled out at the bucket's own rate, so it never emptied. The cut still got time to wait for tokens.
- A fixed pool gave up its stand-ins while noise on the dispatchers delayed every path.
- A stock request with a deadline of 10 s was accepted after over 5 s behind a partition.

## Kept, and why

| allowance | why it follows from the promises |
| --- | --- |
| An excuse opens a deadline early | A query that is open when its dispatcher dies is lost to that fault |
| Busy clients are the 64 busiest, with 1,000 queries | The promises give no number, and with fewer a share is mostly chance |
| Stretches under 10 s are joined | The promises set no window for them at all, so joining is the stricter choice |
| "At once" is a quarter of the deadline, for 99% | The promises give no number |
| The rating may be 2% over the limit | The promises set no ceiling. This clause is an extra one |
| `lab/check` takes limits from the planner's code | The audit computes its own |
| A dispatcher's limit is the measured one | The promises don't define it, and it is written in the checker, not asked of the planner |
| The budget rules a demand out at the present rated share, less 2% and one machine | No pool reaches its limit, and machines come whole |
| Sound machines may be swapped under a short rating | The promises allow it if the budget has no room for both and most are well |
| A version may be reported 1 s late, or 11 s beside a controller's fault, and times are compared within the clocks' error | A record has only the times at which things were seen |
| A cut that falls due after the run isn't judged | The record doesn't reach that far |
| Nothing requires that a tenant gets the spare | The promises define it, and promise none of it |
| Load a hair above the rating is held to 97% of the rating, and not to 99% | The promises draw the line there |
| The audit counts an ID as in time if any attempt was | The promise is about the ID's one response |
| The audit calls a miss void if the host starved it | The run still fails |

## Kept, though it doesn't follow

- The tests with a 60 ms deadline on real processes leave out up to 2% of queries that missed in a witnessed stall, which the promises don't excuse. Without that, a busy host fails them by chance. `bench` itself leaves out nothing.
- The audit measures tenants and floods in products, and not in machine time, and has no groups within a tenant. It takes the shortest deadline for the 80% and the longest for the ceiling, and caps each dispatcher at 50,000 queries a second. `lab/check` takes machine time from the first pool, and may take too low a limit where both delays and deadlines differ.
- A machine is healthy only from 10 s after a boot, a fault or a graceful restart. It counts as failed for 10 s after a fault, and in the last 10 s of a notice, though it returns predictions.
- A kill's victims are all able from their restart, even one that never serves again. With a fixed demand that also loosens `2.released`.
- A fixed demand is excused for 20 s and a boot after a spell that ruled it out, where the promises say only "while". The rent bucket counts as empty with 3 s of refill.
- A machine counts as replaced if the pool is no smaller than at some time in the last 30 s. A fixed pool has no second clause that would catch it staying short.
- Releasing too many for a cut and renting them again isn't caught beside another fault, a rollout or a change of classes.
- `lab/check` takes a version's rollout from the controllers' own report, and the audit's judge checks only budgets and prices for being undone.
- Storms are held to promise 2 only at their end. Of seeds 1 to 20 on a plain cloud, 4 and 7 break it earlier.
- The audit passes a stock request that a frozen or cut-off gateway didn't answer, or that a restarting one refused to connect. After a partition it allows for TCP's backoff, up to the partition's length and 250 ms. Its probes aren't held to two deadlines.
- The audit allows `unavailable` whenever no other dispatcher is clear, and counts a restarted registrar as away for 8 s. It samples the ledger every 100 ms and the rating every 0.5 s, and judges affordability at the first pool's rated share, with no floor.
- `lab/check` counts a dispatcher as lost for 10 s after it is back, passes a save in the first second without a majority, and has no rule for generated IDs.
- No record shows bytes on a closed connection, or a sync to disk. The simulator checks one query's scores in N, where `bench` and the audit check every one.

An independent reading found two more. A budget cut that the controllers never saved passed, as only acknowledged changes were judged, and so did a rollback by the leader that was undone. `4.cut` and `3.latest-change` now catch them.
