# A restore from a log lost a cut that had the number of that log's unsaved version

- **Found by:** an independent tester, on real processes.
- **How it showed:** A leader died with one change unsaved, and the next saved a cut or a revocation. A restore from the first one's log undid it, with every witness intact.
- **Cause:** Of two contents under one number, the source's was taken for the saved one.
- **Fix:** Limits are kept from every informant. So a cut or a revocation that was left in doubt may hold after a restore.
- **Test:** `TestARestoreFromAFolderKeepsACutThatHasTheNumberOfItsUnsavedVersion`.
