# Chance broke a window at tens of queries a second

- **Found by:** the built-in `paper-rm2-gpus`, which had a window of 95.7%, and two small boxes at 18 queries a second.
- **Cause:** The search for a rating ends where one trial only just holds, so about half of all other trials fail there. At high rates the gap from 0.6% to 1% covers that. A window of 200 queries has no such gap: two misses break it.
- **Fix:** Where 1% of a window is under 50 queries, or under twelve of the largest, the rate must hold in eight more trials. Each failure takes 5% off it, and half as much again goes at the end.
  The worst window of a long trial may no longer miss 0.8% ([rating.md](../rating.md)).

| trials of 20 minutes, of 12, with a window under 99% | at the old rating | at 0.9 | at 0.8 | at 0.7 |
| --- | --- | --- | --- | --- |
| `paper-rm2-gpus` | 10 | 1 | 0 | 0 |
| 2 small boxes, 100 ms | 2 | 1 | 1 | 0 |
| 4 small boxes, at 122 a second | 0 | 0 | 0 | 0 |

- **Cost:** `paper-rm2-gpus` is rated at 23 queries a second, against 33, `paper-rm2` at about 118, against 134, and `paper-dien` at 652, against 678. Rating such a pool takes up to a second more.
- **Test:** `TestEveryWindowHoldsAtTensOfQueriesASecond`.
- **Wrong guess:** that pools over 100 queries a second were safe, as the table's last row suggested. In `sim`, on new seeds, eight small pools then broke a window in 9 runs of 240, of one to five minutes. With the wider rule it was 3.
- **Limit:** With random arrivals, no rate over 0 keeps every window for ever.

## Rare huge queries on 30 machines or more (open)

That fix leaves these pools out, because two clauses pull apart. The rating must be 90% of what the pool holds for 30 s, and must also hold in every window. Misses grow only as about the fourth power of the rate
([huge-queries.md](../huge-queries.md)), so 90% of the rate has about two thirds of the misses. A rate that breaks a window about once a minute can't be 10% from one that never does.
On 40 small boxes the rating is between the two, and misses both: `TestKnownIssueEveryWindowHoldsWithRareHugeQueries` and `TestKnownIssueAPoolWithHugeQueriesIsRatedNearItsCapacity`.
