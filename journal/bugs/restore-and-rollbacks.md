# A restore revived a retired version, and confused its own return with a rollback

- **Found by:** an independent tester of the new restore, on real processes.
- **How it showed:** Workers of a version that had been rolled back and retired were taken again, and scored 301 of 352 queries. An old file brought back a rollout that had been rolled back, while the current file was refused. And a type that had been dropped after its price rose was rented at the old one: $1.51 on $1.
- **Cause:** Every refused worker was believed. Rollbacks and the prices of dropped types were taken from the backup. The return to the backup's weights looked like an operator's rollback.
- **Fix:** Refused workers are believed only if no informant knows what ran, and never for a version that was taken back. Rollbacks and dropped prices are facts. The return has a cause of its own.
- **Test:** `TestARestoreTakesNoWorkerThatWasRefusedBeforeIt`, `TestAnOldFileBringsBackNoRollbackThatARestoreGaveUp`, `TestAReturnToTheBackupsWeightsBarsNoFile`, `TestARestoreKeepsARaisedPriceThatTheCloudDoesNotCap`.
