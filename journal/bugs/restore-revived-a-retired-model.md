# A restore revived a retired model with no weight

- **Found by:** an independent tester, on real processes.
- **How it showed:** `rollout ads/2` was done at 0%, and every query was invalid.
- **Cause:** The rebuild listed a live version under a model that the backup was retiring.
- **Fix:** Nothing is listed for such a model. Its machines are released, and it can then be added again.
- **Test:** `TestARestoreRevivesNoModelThatItsBackupRetires`.
