# Two restores and an old folder shut the default tenant out

- **Found by:** an independent test of [an earlier fix](cut-back-to-the-backups-budget.md), on real processes.
- **How it showed:** A restore remembered a revocation from an old folder. The next one applied it, though its backup held that revocation and its lifting.
- **Cause:** What a restore remembered was dated from the restore, which no backup's history had.
- **Fix:** It keeps its own version.
- **Test:** `TestARevocationThatARestoreRemembersIsNoLaterThanItWas`.
