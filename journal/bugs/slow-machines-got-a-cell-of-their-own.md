# Slow machines got a cell of their own, and the pool was rated for nothing

- **Found by:** An independent tester, with profiles of real models.
- **How it showed:** One fast machine was rated for 36,385 queries a second. With five machines beside it that were 7,000 times slower, `plan` said that no pool can serve.
- **Cause:** The fast machine kept its dispatcher busy enough to call for two cells, and six machines allowed them. One cell then had only slow machines, which together couldn't score a large query in time. A rehearsal plays the weakest cell, so its 0 stood for the pool.
- **The same kind:** In 100 random pools, 9 more lost over three quarters of their rating to a layout. Mostly many slow machines with tiny batches called for up to 12 cells, each too small for one query.
- **Fix:** `mostCells` bounds every layout. With k cells, only the types that have k machines count. They must give each cell room for 3 of the largest queries in a deadline. If they are under half of the pool, [the rest is rehearsed apart](../rating-dispatchers-by-measurement.md#one-very-fast-machine). The first pool is now rated for 36,407, and holds it in `sim`.
- **Not chosen:** Rating a pool as the best of its subsets. That is monotonic by definition, but untrue unless the cluster leaves the other machines idle, and it takes a rehearsal for each subset.
- **What is left:** Two rehearsals differ by luck, up to 3% in the test, and far more in a pool that two of its largest queries fill. A slow second server of a real model really does lower what the first holds, from 1,615 to 365 in the test. No query may run on both, and the policy still starts large ones on the slow server.
- **Test:** `TestAddingMachinesNeverLowersARating`, `TestAddingMachinesNeverMakesAWorseLayout`, `TestAFewSlowMachinesGetNoCellOfTheirOwn` and `TestOneFastMachineAndAFewSlowOnesHoldTheFastOnesRating`. For two real servers, `TestASlowSecondServerOfARealModelLowersNoRating`.
