# Controllers on old disks gave a backup just before they halted

- **Found by:** an independent test of the operator's tools, which saw it once.
- **How it showed:** `/v1/backup` answered with the older state, so a scheduled backup could have replaced a good file.
- **Cause:** It didn't wait for the roll call.
- **Fix:** It does, as `versions` did.
- **Test:** `TestABackupWaitsForTheRollCall`.
- **What is left:** A halt that a late dispatcher or a lagging listing brings comes after the roll call.
