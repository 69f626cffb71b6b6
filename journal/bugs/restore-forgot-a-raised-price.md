# A restore would rent on-demand instances at an outdated price

- **Found by:** sorting the saved fields into classes.
- **How it showed:** Only in a test.
- **Cause:** EC2 enforces no on-demand price, and the price came from the backup.
- **Fix:** The latest informant's price is kept where it is higher.
- **Test:** `TestARestoreKeepsARaisedPriceThatTheCloudDoesNotCap`.
