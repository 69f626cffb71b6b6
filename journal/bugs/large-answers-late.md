# Large JSON answers began to leave long after two deadlines

**Found by** an independent test. The fix that took large answers off the fronts' loops caused it.

**How it showed.** At 20 answers of 3 MB a second, over half had their first byte after 1 to 2.9 s, with a deadline of 0.5 s. Another tenant's smaller ones waited with them.

**Cause.** Answers shared the encoders piece by piece, so all were late together. Nothing bounded that queue in time, and the time was checked only before it.

**Fix.** Answers go whole, by fair queueing among tenants and sizes. At first the smallest went first, and a second test found that a tenant of weight 0 could then starve another. One that can't be encoded by its deadline is refused, one that has begun is given up before two, and the time is checked again as the headers go. A gateway with three cores has two encoders, not one.

**Test.** `TestLargeJSONAnswersThatCannotBeginWithinTwoDeadlinesAreRefused`, `TestAnAnswerIsEncodedAheadOfAFloodOfSmallerOnesAndOfItsOwnTenantsLargerOnes`.

**Left.** The dispatcher has by then counted the query as in time, so the rating doesn't learn of it.
