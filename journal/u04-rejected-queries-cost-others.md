# U4: rejected queries took other callers' capacity

**Found by** an independent test, and admitted in [rejections.md](rejections.md). In virtual time, a tenant whose rejected queries were under 1% of its share by products left another 8% in time.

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

**Still open.** Where a rejection takes half a deadline, the first ones leave a backlog that never clears: the policy then sends batches of a few products, and nine queries in ten run out of time. `TestKnownIssueSlowlyRejectedQueriesCostABusyTenantNothing`.
