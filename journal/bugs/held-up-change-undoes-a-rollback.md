# A held-up rollout with no ticket undid a rollback

**Found by** an independent tester, on real processes.

**How it showed.** A script posted a rollout with no base or ticket, and posted it again when a proxy held it up. The operator rolled the version back. The first copy then arrived, and gave that version every shopper.

**Cause.** Such a change was refused only if it raised the budget, let a revoked tenant in or confirmed a restore. A rollout, a price, a demand or a file could undo a later change just as well.

**Fix.** The leader refuses it unless it only cuts the budget, revokes a tenant, or adds one that the cluster has never had (`edits/unordered.go`).
We also considered taking it while nobody has ever set the same setting. A script would then work once, and fail on its second run.

**Cost.** A program that posts to `/v1/changes` must first get a base or a ticket. Our commands always did.

**Tests.** `TestARolloutOrARollbackOfAnyAgeIsRefused`, `TestAChangeThatWasHeldUpUndoesNoCutOrRevocation`.
