# A restore evicted its pool for a live cluster that came after the backup

- **Found by:** a reading of the code.
- **How it showed:** In virtual time, 10 of 22 machines were left.
- **Cause:** Only the backup said which clusters had come later under the tag. Any other was taken for a lost replacement, and counted against the budget.
- **Fix:** The folders and the dispatchers say it too, as they do of cuts.
- **Test:** `TestARestoreKeepsItsPoolBesideALiveClusterThatCameAfterTheBackup`.
- **What is left:** If every folder is lost and every dispatcher has restarted, nothing says which cluster came first. The other's machines are then counted, since the budget comes first.
