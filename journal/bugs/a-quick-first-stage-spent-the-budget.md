# A quick first stage had the whole budget spent on the second

**Found by** an independent tester.

**How it showed.** At 200 queries a second, the leader rented 29 machines for the second stage where 2 were enough, and rated them for 16.

**Cause.** A later stage is planned for the clumps in which the one before it ends its calls. A clump was taken to be the largest batch that the first stage could run, here 1,000 queries, whatever the demand.

**Fix.** A clump is at most the queries that arrive in that stage's time.

**Test.** `TestALaterStageIsNotPlannedForClumpsThatTheDemandCannotMake` in `settings`.
