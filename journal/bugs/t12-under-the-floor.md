# T12: pools that were rated under 80% of their limit

## A pool that only just holds 80%

- **Found by:** random fault schedules on varied traffic.
- **How it showed:** 42 small boxes, with a tenth of the queries at 10,000 products in 250 ms, were rated at 74%.
- **Cause:** A rehearsal allows a window 0.6%, where the promise allows 1%. Misses rise slowly with the load in such a pool, so that caution cost six points.
- **Fix:** A pool that rehearses within 15% of the floor is tried at the floor, by the promise's own 1%, and with no more kept back from a deadline than a quiet network takes. It is rated there if three trials of four keep that.
- **Cost:** It trades a sure violation for a rare one. This pool had one broken window in 25 minutes of trials.
- **Test:** `TestAPoolThatOnlyJustHoldsItsFloorIsRatedAtIt`.

## Deadlines of a few milliseconds (open)

The limit lets a batch take the whole deadline, but the hops and the allowances take about 4.5 ms of it. I guessed that the rehearsal was too cautious, and offered the cluster more than its rating in `sim`:

| pool | rated | in time at other shares of the limit |
| --- | --- | --- |
| 30 mid, 8 ms, 10 products | 26% of the limit | 99.6% at 42%, 74% at 62%, 59% at 80% |
| 40 small, 12 ms, 20 and 200 products | 67% | 99.6% of products at 73%, 98.9% at 80% |

Of 60 random pools of 30 machines or more with deadlines of 12 to 35 ms, half were under-rated.

So the rehearsal is cautious, by about 1 ms, but neither pool holds 80%. A rating of 80% would break the other clause. Closing the gap needs smaller allowances on the query path, which real hosts need.
The tests are `TestKnownIssueAPoolWithShortDeadlinesIsRatedNearItsLimit` and `TestKnownIssueALargeQueryWithAShortDeadlineLeavesThePoolWellRated`.
