# Two stalled calls passed for a slow machine

**Found by** a reader who played the tests on a starved host.

**How it showed.** Two calls in a row were held up for 300 ms. Of the next 100 queries, which had 20 s each, 38 were refused as overloaded. The rest were answered in 0.2 s.

**Cause.** Two slow batches move a machine's pace at once, since a short deadline can't wait for more. Admission then multiplied the queue by that pace, even for queries that had ample time to see whether it held.

**Fix.** Until a slowdown by over four times has lasted for a quarter of a query's deadline, that query may count on the pace from before it (`match/stall.go`). Predictions for batches still take the new pace. Queries with deadlines of up to 1 s are admitted as before.

| option | result |
| --- | --- |
| Wait for a third slow batch | Not built. Three stalls in a row are common on a starved host, and a real slowdown would be seen later |
| Admit such queries, and leave the cell's load as it is | 4 of 100 whole queries and 85 of 100 merged ones were still refused, by the fair queue, which saw a full cell |
| **Count the hidden capacity in admission and in the load** | None is refused, after one to four stalls of 40 ms to 1 s |

**Cost.** If the machine really has turned that slow, what was admitted meanwhile may end as `deadline exceeded`, and not at once as `overloaded`.

**Test.** `TestCallsThatMetStallsGetNoPatientQueryRefused` in `oipbackend`. Twelve of its 24 cases failed before.
