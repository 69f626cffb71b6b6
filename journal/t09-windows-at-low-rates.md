# Chance broke a window at tens of queries a second

- **Found by:** the built-in `paper-rm2-gpus`, which had a window of 95.7%, and two small boxes at 18 queries a second.
- **Cause:** The search for a rating ends where one trial only just holds, so about half of all other trials fail there. At high rates the gap from 0.6% to 1% covers that. A window of 200 queries has no such gap: two misses break it.
- **Fix:** Where 1% of a window is under ten queries, or under three of the largest, the rate must hold in eight more trials. Each failure takes a tenth off it, and one more tenth goes at the end.

| trials of 20 minutes, of 12, with a window under 99% | at the old rating | at 0.9 | at 0.8 | at 0.7 |
| --- | --- | --- | --- | --- |
| `paper-rm2-gpus` | 10 | 1 | 0 | 0 |
| 2 small boxes, 100 ms | 2 | 1 | 1 | 0 |
| 4 small boxes, at 122 a second | 0 | 0 | 0 | 0 |

- **Cost:** `paper-rm2-gpus` is rated at 22 queries a second, against 33. Rating such a pool takes about half a second more.
- **Test:** `TestEveryWindowHoldsAtTensOfQueriesASecond`.
- **Limit:** With random arrivals, no rate over 0 keeps every window for ever.

## Rare huge queries on 30 machines or more (open)

That fix leaves these pools out, because two clauses pull apart. The rating must be 90% of what the pool holds for 30 s, and must also hold in every window. Misses grow only as about the fourth power of the rate
([huge-queries.md](huge-queries.md)), so 90% of the rate has about two thirds of the misses. A rate that breaks a window about once a minute can't be 10% from one that never does.
On 40 small boxes the rating is between the two, and misses both: `TestKnownIssueEveryWindowHoldsWithRareHugeQueries` and `TestKnownIssueAPoolWithHugeQueriesIsRatedNearItsCapacity`.
