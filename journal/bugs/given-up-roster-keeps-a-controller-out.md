# A removed controller kept an emptied one out of a restored cluster

- **Found by:** an independent tester.
- **How it showed:** The emptied one said that the cluster was restored without it, until it was restarted.
- **Cause:** The removed one told it a roster from before the restore. An empty disk can't tell that this was given up.
- **Fix:** It forgets a roster that it has only heard of, once a peer's log shows a later restore.
- **Test:** `TestARosterThatARestoreGaveUpKeepsNoEmptyControllerOut`.
