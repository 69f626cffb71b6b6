# A rollback was lost by a restore that followed a wait

**Found by** an independent tester, who was trying to break [the fix for rollbacks in restores](restore-brings-back-a-rolled-back-version.md).

**How it showed.** A folder was restored whose controllers had waited on old disks, or in an earlier restore. The rolled-back version then answered every query.
An arm that was ended after the backup also returned, if the backup had a rollback of one of its steps.

**Cause.** The restore repeated a rollback only if the informant's number was above the source's, but a wait skips numbers without having heard anything. It also skipped every version that the backup had as taken back, even one with shoppers.

**Fix.** A rollback yields only to a command on that model which came after the informant's version. A restore keeps when each model last had one. Every version that the informant has taken back is compared with the backup's aims.

**Cost.** None.

**Tests.** `TestASecondRestoreRepeatsARollbackUnlessACommandHasComeSince`, `TestAnEndedArmStaysEndedThoughTheBackupHasARollbackOfIt`.

**The fix went too far.** A second tester rolled back a step of an arm before the backup, and rolled a new version out after it. The restore took the arm's loss of shoppers for a rollback, and kept the new version for good. Nothing dates a rollback, so a version that the backup has as taken back now counts only if it has lost all its shoppers and an earlier version has gained. The test is `TestARestoreTakesNoLaterRolloutForARollbackThatItsBackupHas`. Such an arm still returns if it was ended and a later version has then taken its shoppers: `TestKnownIssueAnArmThatWasTakenBackTwiceStaysEndedAfterALaterRollout`.
