# A restore took a raise that was never saved

- **Found by:** an independent tester, on real processes.
- **How it showed:** A cut to $0.30 was undone by the folder of a leader that had been cut off.
- **Cause:** A folder's last entries count, since they may have been saved.
- **Fix:** As a witness they count only where they cut or revoke.
- **Test:** `TestARaiseThatOnlyOneFolderHoldsUndoesNoCut`.
- **The first fix had a fault.** A disk learns of a commit only with the next entry, so a tester's last, saved raise was taken back. One more entry now follows each raise (`TestTheFoldersShowThatTheLastRaiseWasSaved`).
