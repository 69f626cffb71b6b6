# A test of rejected queries failed on a busy host

**Found by** one run of `TestOnlyTheBadQueriesFailAndGetTheModelsReason` under the race detector.

**Cause.** Its six clusters each find ten bad queries among a hundred. Under the detector that took up to 1.6 s on four idle cores, and the queries had 2 s. On starved cores most runs failed, always by deadline, and never with a wrong score or verdict.

**Fix.** The test is of verdicts, so its queries have 30 s.
