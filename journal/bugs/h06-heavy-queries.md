# H6: a few heavy queries stopped a pool for good

**Found by** an independent test.

**Cause.** A machine that seemed too slow was probed with a copy of the last query that had been scored, which was a heavy one, and only a scored query could replace it.

**Fix.** A probe is hollow, and the worker runs its own trial batch for it. The dispatcher keeps no caller's rows. A reading of the code found a twin: a query that took 4 s where the profile said 20 ms was given up by the worker, whose connection was then dropped, whatever its deadline.
A batch now has until its queries' deadline, and a real model's hedge that is silent too isn't hedged again.

**Test.** `TestHeavyQueriesAreAnsweredAndLeaveThePoolAsItWas`.
