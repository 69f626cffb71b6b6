# A slow planner judged a large pool by a tiny one

**Found by.** An independent tester: after a tenfold step in the queries' size, 52 machines were rented where 12 do, and were rated for 53 queries a second instead of 223.

**Cause.** While the planner is late, the leader rents and rates by the last rehearsed share of the limit. A pool that two queries fill holds a sliver of its limit, and such pools are also the slowest to rehearse.
A pool on `auto` shrinks to one after minutes without load. The simulator can't show this, since planning takes it no time.

**Fix.** A pool is promised 60% of its limit once its largest query is under a quarter of a deadline's work. A stopgap rents no more than that calls for, and a pool that has just grown past that size is provisionally rated so.

**Cost.** Where a short deadline keeps the larger pool under 60% too, its rating is too high until it has been rehearsed.

**Test.** `TestASlowPlannerDoesNotJudgeALargePoolByATinyOne`. The tester's own script wasn't played again.
