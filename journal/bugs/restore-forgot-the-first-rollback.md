# A restore from before the first rollout forgot its rollback

- **Found by:** an independent tester, on real processes.
- **How it showed:** The old file rolled the version out again.
- **Cause:** The backup's model had no name to look up, and the file's whole list of models counted as one field.
- **Fix:** The unnamed model keeps the rollbacks, and a refusal covers the field around it. A version that the backup itself wants is intent, and still returns. The restore now says that, where it had said the opposite.
- **Test:** `TestARestoreFromBeforeTheFirstRolloutKeepsItsRollback`.
