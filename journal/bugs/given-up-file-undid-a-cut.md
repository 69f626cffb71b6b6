# A file that a restore had given up undid a later cut

- **Found by:** an independent tester, on real processes.
- **How it showed:** A file raised $1 to $5, a restore returned to $1, and another file cut to $0.50. The first file then brought $5 back.
- **Cause:** Only a budget in the settings became a former one, and the restored settings never had $5.
- **Fix:** A higher word from another history becomes one too, whether it is heard before the cut or after.
- **Test:** `TestAFileThatARestoreGaveUpUndoesNoLaterCut`.
