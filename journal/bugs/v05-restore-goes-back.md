# A restore numbered its version below saved ones

**Found by.** An independent test, and a reading of the code for the clock that is behind.

**How it showed.** A second restore soon after a skip halted, and so did every further one. On a clock that was behind, the other controllers ignored the restore.

**Cause.** A skip put the numbers 17 minutes ahead of the clock, and the restore trusted the clock alone.

**Fix.** After a restore, skips go to the clock and no further. The restored controller finishes the restore as it starts: it hears every other folder, and goes above their terms and versions. The roll call then goes above the dispatchers'. Each restore has an ID, so an old copy of a restored disk restores nothing.

**Tests.** `TestARestoreOnAClockThatIsBehindGoesAboveEveryWitness`, `TestAnOldCopyOfARestoredDiskRestoresNothing`, `TestTheLaterOfTwoRestoresOverwritesEveryFolder`.

**What else was tried, and what is left.** Numbering by microseconds would have left the clock in charge, and earlier releases refuse to restore such a version.
