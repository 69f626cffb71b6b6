# A restored cut keeps forgotten machines, and ends those that serve

- **Found by:** an independent test, on real processes.
- **How it showed:** A backup was taken during a launch of 8. Eight older instances were lost, the budget was cut to what was left, and EC2 forgot the ended ones. The restore ended the whole launch, and the rating fell from 4,869 to 517 while nothing could be rented.
- **Cause:** `keepCut` evicts before the backup's machines are known to be gone. `victims` doesn't ask whether the cloud lists a machine, and takes a requested one that serves before one that has only just fallen silent. That order came with [an earlier fix](backup-from-a-launch.md).
- **Fix:** Still open. None was tried.
- **Test:** `TestKnownIssueACutThatARestoreKeepsEvictsForgottenMachinesFirst`. It passes if the cloud still lists the ended instances.
