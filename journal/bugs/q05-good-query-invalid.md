# Q5: good queries were called invalid

**Found by** independent tests: behind a server that fails at random, when the model rejected a slice of a query, and in an upgrade to a version that needs queries whole.

**Cause.** A batch of one part was taken for a whole query. Two or three failures were proof, a trial in between kept in step with a round-robin balancer, and what was known of an erratic server went with each stay in the pool.

**Fix.** A rejected slice, or a part that the worker has cut or refused, is sent again whole. A query gets up to 12 tries in a row, within a quarter of its time and 5% of a slot's. The machine remembers each erratic status.

**Tests.** `TestAQueryOfWhichTheModelRejectsASliceIsSentWhole`, `TestAServerThatFailsAtRandomMakesNoQueryInvalid`, `TestQueriesThatWereCutByRowSurviveAnUpgradeToAVersionThatNeedsThemWhole`.

**Left.** No number of tries is proof. A server's first random failure can still be misread if there is time for only two or three.
