# A restore from a cut-off leader's log took its unsaved raise

- **Found by:** an independent tester, on real processes.
- **How it showed:** A leader lost its link as it wrote a raise from $0.30 to $1. `versions` never listed it. A restore from that leader's own log undid the cut.
- **Cause:** A folder's last entries were doubted where it was a witness, and not where it was the source.
- **Fix:** The source is read as a witness is. Any informant that has the raise as saved brings it back. A lone controller's log, and an earlier release's, count whole.
- **Cost:** A raise, or a tenant's return, that was saved in the cluster's last moment can be lost. The operator repeats it.
- **Tests:** `TestARestoreFromAFolderTakesNoUnsavedRaise`, `TestARestoreFromAFolderKeepsARaiseThatAnotherShowsWasSaved`.
- **The first fix had a fault,** which a tester found. An informant with just the source's version wasn't heard, so a saved raise was taken back (`TestARestoreFromAFolderKeepsASavedRaiseThatIsTheLastVersion`).
