# A restore gave a later version the backup's number of features

**Found by** an independent tester, on real processes.

**How it showed.** Version 2 took 8 features, and the backup's version 1 took 4. After the restore, version 2's good queries were `invalid`, also once it had been rolled out again.

**Cause.** Versions of one model may differ in their features, but no informant told of that number.

**Fix.** Dispatchers, folders and keepsakes tell of it with each running version.

**Cost.** A few bytes for each version in a dispatcher's join and in a keepsake.

**Test.** `TestAnyInformantTellsARestoreOfALaterVersionsWeightAndFeatures`.
