# With a long log, one restart took down every controller

**Found by.** An independent test.

**How it showed.** With 44 MiB of log, a follower never recovered, and the other two stopped answering.

**Cause.** The log was compacted by count alone. A recovery asked every 200 ms, and each answer held the whole log.

**Fix.** The log is compacted at 4 MiB too, and an earlier release's is shortened as it is loaded. A recovery keeps one question open for each peer.

**Tests.** `TestALogIsBoundedInBytes`, `TestARecoveryKeepsOneQuestionOpen`.

**What else was tried, and what is left.** A controller of an earlier release still sends its whole log, so the upgrade steps say what to do with a long one.
