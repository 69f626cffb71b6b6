# A cut just after a restore got a false conflict

- **Found by:** an independent tester, on real processes.
- **How it showed:** It did in 3 of 4 tries.
- **Cause:** The controllers that copied the restore dated it by a stale answer, or by their own start if it had been renumbered.
- **Fix:** They count the answer's age, and the restore keeps its date.
- **Test:** `TestEveryControllerDatesARestoreFromBeforeItsStart`.
