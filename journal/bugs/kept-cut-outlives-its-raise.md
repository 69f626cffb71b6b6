# Two restores undid a raise that one controller had missed

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** A budget was cut, and raised while one controller was down. A restore from before the cut kept it, on that controller's word. So did a second restore, from a backup that had the raise.
- **Cause:** The kept cut was dated from the restore, so no backup's history had it. A kept revocation of the default tenant was too.
- **Fix:** Both keep their witness's version. That alone would lose a later, milder cut, which the deeper one had hidden. So a restore remembers every budget that it hears of. A budget that an operator gives again is dated anew.
- **Tests:** `TestWhatARestoreKeptFromAnOldFolderGivesWayToABackupThatLiftedIt`, and `TestAnyRestoresInARowKeepTheOperatorsLatestLimits`, which plays random edits and restores. It also passed 20,000 of them.
