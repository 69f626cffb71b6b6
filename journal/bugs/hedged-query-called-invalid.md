# A hedge made valid queries invalid

**Found by** a reading of the code, and the first by an independent test too.

**How it showed.** A query with 30.7 MB of outputs was told that they took over 32 MiB.

**Cause.** Both copies of a hedged batch were added to the answer. And where the model rejected a query that had been cut by row, the first copy's rejection had it sent whole, and the second's was taken for the verdict on that.

**Fix.** Only rows without a result are added. A rejection from before the query was sent whole is ignored.

**Tests.** `TestBothCopiesOfAHedgedBatchAddItsRowsToTheAnswerOnce`, `TestAHedgesRejectedCopyDoesNotMakeAQueryInvalidThatIsBeingSentWhole`. The older test of random hedges never had both copies come back in time.
