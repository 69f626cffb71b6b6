# A member with a disk from before a restore stayed out for good

- **Found by:** [the mixed schedule](../mixed-schedule.md).
- **How it showed:** It said that the cluster had been restored without it.
- **Cause:** Its disk had a saved roster, and the restored log had none. Only the restore's own question could tell it that it belonged.
- **Fix:** It also belongs if a member that takes part has the same `--controllers`.
- **Test:** `TestAMemberOfARestoredClusterReturnsOnADiskFromBefore`.
