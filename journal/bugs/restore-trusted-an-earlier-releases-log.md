# A restore took the unsaved end of an earlier release's log

- **Found by:** a review of two earlier fixes, which left such logs out. A developer then showed it with 0.5.0's own binary.
- **How it showed:** A leader lost its links as it wrote a raise from $1 to $5. A restore from its log gave $5, though both other folders were left. If its unsaved change was another, a saved cut under that number was lost.
- **Cause:** An earlier release wrote nothing after a raise, so its folders may never show that the last one was saved. Such a log therefore counted whole.
- **Fix:** Informants with the numbers of its last entries are heard. A last raise, or a tenant's return, is taken back if another history has gone on without it, or if a majority of the folders ends just before it. It stays if a majority has it, or nothing speaks against it.
- **Cost:** A saved raise is taken back if the only other folder left is of a cut-off leader, with an unsaved change under that number. The operator repeats it.
- **Test:** `TestARestoreFromAnEarlierReleasesLogKeepsJustWhatWasSaved`.
- **Still open:** [too few folders are left](../bounds-of-money.md#an-unsaved-raise-in-an-earlier-releases-log).
