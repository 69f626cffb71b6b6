# A restore left a version without types, and every leader panicked

- **Found by:** an independent tester, on real processes.
- **How it showed:** After version 1 had been rolled out again, a restore released its machines. Each controller then crashed as it came to lead, so no cut could be saved.
- **Cause:** The rebuild matched machines to versions by tag, and the first version has one only once it is rolled out again. It added the version's own type a second time as retiring, and both were then dropped.
- **Fix:** Machines are matched by the version's name, and no type is added twice. A leader gives a version that was saved without types those of another.
- **Test:** `TestARestoreKnowsTheFirstVersionOnceItHasBeenRolledOutAgain`, `TestAVersionThatWasSavedWithoutTypesStopsNoLeader`.
