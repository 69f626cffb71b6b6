# A raised budget showed as a pending cut

- **Found by:** seed 1789 of the schedule of restores.
- **How it showed:** After a restore, $100 was a pending cut until the count. During a roll call, `status` could also show an old disk's budget.
- **Cause:** The flag didn't say what the cut was from.
- **Fix:** It does, and a raise to that ends it. Operators' requests wait for the roll call.
- **Test:** `TestARaiseEndsTheCutThatARestoreLeftPending`, `TestNoOperatorIsAnsweredFromAnOldDiskDuringTheRollCall`.
