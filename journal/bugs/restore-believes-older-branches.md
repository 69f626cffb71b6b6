# A restore deleted tenants and cut a budget that nobody had

**Found by.** An independent test of the fix that keeps cuts through a restore.

**How it showed.** After restoring an old backup and then the right one, the later tenants were gone for good. The manual's cure for a late halt did the same, and so did one unsaved entry.

**Cause.** Any version that the source lacked was taken to be later, and a missing token to be revoked.

**Fix.** Each version says which one last changed the budget, and which tokens were made void. Only a change from off the source's history counts. Other content under a number of the same epoch was never saved, and counts for nothing.

**Tests.** `TestABranchFromBeforeARaiseOrATokenUndoesNeither`.

**What else was tried, and what is left.** The random schedules missed it, since they only cut and revoked. Where a witness's record doesn't go back to the source, as across an upgrade, a missing token still counts as revoked.
