# One large bad query a second cost another tenant 30% of its queries

**Found by** an independent test.

**How it showed.** Two servers of one slot refused a query of 1,000 rows at once. Another tenant, far within its share, lost 184 of 599 small queries.

**Cause.** Any failed batch brought a trial batch of its size at the next poll. Since [trials take a slot](invalid-beside-another-batch.md), that held the only one for 0.4 s, on both servers together. The dispatcher didn't know of it, and no one was billed.

**Fix.** After a verdict on a lone query, that trial has one row. After a 500 or a 504, the twins, a trial of the query's size has already run as part of its batch.

**Test.** `TestALargeQueryThatFailsBringsNoLargeTrialBatchAfterItsVerdict`.

**Cost.** A server that says 4xx to every large lone query stays in the pool, unless another scores enough of those to have it ejected. A failed batch of several queries still brings a trial of its size.
