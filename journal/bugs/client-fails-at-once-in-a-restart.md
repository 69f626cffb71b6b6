# The Go client didn't wait for a dispatcher that restarted

**Found by** an independent tester.

**How it showed.** With deadlines of 10 s and a restart of under a second, 100 to 180 queries failed at once.

**Cause.** A query was held only for a connection that was silent or being made, and not for one that was refused.

**Fix.** It waits for half of its deadline, or 1.5 s, if any dispatcher has ever answered. In an outage of them all, its error comes that much later.

**Test.** `TestAQueryWaitsForItsOnlyDispatcherToRestart`.
