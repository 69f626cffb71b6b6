# After a restore and an apply, no new machine could join

- **Found by:** an independent tester, on real processes and by the chart's steps for a restore.
- **How it showed:** A backup from before the first rollout was restored while version 8 served, and the present file was applied at once. Every new machine then booted the first version, and was turned away.
- **Cause:** The apply named the untagged version after what was serving. That version's machines are told no name, and run what their own catalog describes.
- **Fix:** A version that gets its name during a restore, and isn't the catalog's, is saved as one that is rented by name. It costs a field of format 7.
- **Test:** `TestAVersionThatARestoreGaveUpIsRentedByNameOnceAFileListsIt`.
- **Still open:** `rollout` is refused until that version's machines have been replaced. No fix was tried.
