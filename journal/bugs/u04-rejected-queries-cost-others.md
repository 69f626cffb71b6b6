# U4: rejected queries took other callers' capacity

**Found by** an independent test, and admitted in [rejections.md](../rejections.md). In virtual time, a tenant whose rejected queries were under 1% of its share by products left another 8% in time.

**Cause.** The batches that find a bad query were charged to nobody, and held up the queries that had shared the first.

| tried | the other tenant in time |
| --- | --- |
| charge the sender when the culprit is found | 22%: a burst is let in before the first bill |
| charge each query its sender's mean waste in advance | 94% |
| **that, and batches of its own once the waste is over a batch's fixed time** | 99% or more |

**Test.** `TestATenantsRejectedQueriesDontTakeAnothersShare`.

## A trickle

A second independent test had a tenant at 59% of the rating down to 49% in time, beside five queries a second that the model answered with 500. Each took three rounds of splits to find, and the bill rose by a sixteenth only then. In the backlog, bad queries expired uncharged.

A failed batch is now divided by sender first, so the others run once more, together. Failures in a row raise the bill at once. After a merged batch's 500, the trial batch has one row. Three runs then passed, but more showed that to be luck. So waste now counts twice, and a sender with no record of sound queries is billed as soon as it is in a failed batch, until one of its queries is scored. Of 18 runs, 17 then had 100%. In one, the first two seconds took the window to 89%. `TestATrickleOfRejectedQueriesCostsABusyTenantNothingFromItsOnset`.

## Among good queries

A third independent test had one in four of a tenant's queries rejected. The steps above had already ended the lasting loss, but the first two or three seconds still took the other tenant's window down to 85%.

**Cause.** One scored query cleared a sender that was presumed at fault, and ended its run of failures. Nobody was presumed at fault if a failed batch held two of the sender's queries, since the odds went by query.

| tried, in virtual time | seeds of 12 under 99%, with one in 4, 2 and 1 rejected |
| --- | --- |
| as it was | 8, 7, 6 |
| the bill is at least the mean since the sender's last failure | 1, 6, 7 |
| a presumed bill fades, and isn't cleared at once | 3, 4, 6 |
| the senders with the fewest scored queries are presumed at fault | 0, 3 or 4 (one is at 99.0%), 7 |
| **all three** | 0, 1, 6 |

**Test.** `TestRejectedQueriesAmongGoodOnesCostABusyTenantNothingFromTheirOnset`.

**Cost.** A new sender that shares a failed batch may pay for it over its next few queries.

On real processes the gain is small, and within the noise of so few runs. With five rejections a second, three runs of three had 99.9% or more, against three of four before. With eight or ten, five of six had 92 to 95%, against 85 to 94% in three of three. Those misses all come in the first three seconds.

Where a rejection takes half a deadline, the first ones left a backlog before they were billed, and the other tenant had about 95% in time.

## Before the bill

**Cause.** A bill acts on admission, and the harm was done by queries that were already in. Each shared a batch, ran again alone, and was hedged for being slow, on any number of slots.

**Fix.** A doubted tenant's queries go alone, aren't hedged, and hold at most its share of the slots (`dispatch/doubted.go`). Doubt is judged as each batch leaves, so it reaches queries that were let in earlier.

**A wrong guess.** At first only a bill, or having had nothing scored, made a tenant doubted. One with a good record whose queries all turned bad then left the other 78%: its queries expired before any was alone, so none was billed. Two rejected batches of its own in a row now suffice.

| in virtual time, the other tenant's worst of four seeds | 2 machines | 4 | 16 |
| --- | --- | --- | --- |
| 15% of the rating turns bad: before, after | 96.5%, 99.9% | 97.6%, 100% | 99.2%, 100% |
| 45% | 95.9%, 97.4% | 97.8%, 98.6% | 98.6%, 100% |

With a [second server's word](one-sick-machine.md) for each rejection, the last row's worst is 96.7% and 98.9% in the two small pools.

**Tests.** `TestTheOnsetOfManyRejectedQueriesCostsABusyTenantNothing`, `TestSlowlyRejectedQueriesCostABusyTenantNothing`, `TestATenantWhoseQueriesTurnBadCostsAnotherNothing`.

**Cost.** A tenant's first queries at each dispatcher wait for one batch. A busy tenant that sends two bad queries in a row, once in 1,000, had 87 to 98% of its own answered in pools of two and four, against 93 to 99%.

**An independent test of that** found a new tenant's short queries lost while its first, long one held its only slot. Queries whose deadlines differ twofold now have slots of their own. `TestANewTenantsShortQueryDoesNotWaitForItsLongOne` first sent the two 10 ms apart, and failed. That miss needs a batch that far overruns its profile, and an established tenant can have it too, so the test now waits 500 ms. And queries that had been held went on one by one after the doubt had ended, which cost a tenant with rare bad queries 1.6% of its good ones. They now merge again.

**Still open.** `TestKnownIssueATenantWhoseWholeShareTurnsBadCostsAnotherNothingInASmallPool`. Every slot has a batch with the tenant's queries before the first has failed.

| tried | the other tenant's worst of four seeds, on 2 machines | on 4 |
| --- | --- | --- |
| as it is | 96.8% | 98.2% |
| confine a tenant at its first failed batch | 97.3% | 98.7% |
| lend a confined tenant no idle slot | 96.8% | 98.2% |
| never put two tenants in one call | 77.9% | 84.8% |

In a busy pool of two, one bad query in 200 still costs its own tenant 0.8 to 1.4% of its good ones on real processes, against 1.4 to 2% before the doubt was built. `TestKnownIssueATenantsRareBadQueriesCostItNoGoodOnesInAPoolOfTwo`.
