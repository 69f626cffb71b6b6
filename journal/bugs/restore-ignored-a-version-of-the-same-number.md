# A restore from a log lost a cut that had the number of that log's unsaved version

- **Found by:** an independent tester, on real processes.
- **How it showed:** A leader died with one change unsaved, and the next saved a cut or a revocation. A restore from the first one's log undid it, with every witness intact.
- **Cause:** Of two contents under one number, the source's was taken for the saved one.
- **Fix:** A restore notes which of the log's versions aren't known to be saved, and hears informants that have those numbers. Hearing every informant was tried first, and let an unsaved cut undo a backup's raise. A log of an earlier release still counts whole.
- **Test:** `TestARestoreFromAFolderKeepsACutThatHasTheNumberOfItsUnsavedVersion`.
