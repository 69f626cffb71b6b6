# The check of the weights took the only slot every 3 s

**Found by** an independent test.

**How it showed.** Behind servers of one slot that name no version, 4% of queries were missed at half the rating, with no fault.

**Cause.** The worker repeated its [fixed request](w13-unnamed-weights.md) of 16 rows every 3 s, in a slot that the dispatcher took to be free. That took 165 ms, and the deadline was 100.

**Fix.** The routine check asks for one of those rows, each in turn, and for all only if it seems changed. The check after a batch that holds part of a query is still whole, and that is the one that keeps answers right.

**Not chosen.** Making the call beyond the slots, as before. A server with a limit on calls then refuses real batches.

**Test.** `TestTheRoutineCheckOfWeightsTakesOneRowAndStillSeesAChange`.

**Cost.** Between split queries, a change that shows in only some rows may take 48 s to be seen. The dispatcher still doesn't know of the one row.

**What it broke, and is open.** An independent test changed one ID's weights, and restarted the servers 8 s later. The change had gone unseen, so the workers took it for a new version and stayed out until they were restarted. That window was 3 s, and is now up to 48 s. `TestKnownIssueAServerThatRestartsSoonAfterAChangeOfSomeWeightsRejoins` shows it. The fix stays, since its bug needed no trigger. Letting such a server in would risk new weights under an old name.
