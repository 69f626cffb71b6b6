# A restore revived a revoked token, and undid a cut

**Found by.** An independent test.

**How it showed.** After a restore from a backup, a revoked token got predictions, and the old budget was spent.

**Cause.** A restore read only its source.

**Fix.** Any folder or dispatcher that holds a version which the source lacks is a witness. The lowest budget that one of them was cut to holds, and a token that one of them revoked is void (but see [older branches](restore-believes-older-branches.md)). A late witness starts another roll call, and can't touch what an operator has set since. Going back to an earlier release now uses a fresh backup in its format, which is refused if a revoked client token would work again.

**Tests.** `TestARestoreKeepsCutsAndRevocationsThatAnyWitnessKnows`, `TestARestoreFromAHaltedFolderEndsTheHaltAndKeepsTheCut`, `TestGoingBackNeverRevivesTheClientToken`.

**What else was tried, and what is left.** Cutting the pool in the restore itself would evict machines blindly, when most of the backup's are gone already. So the leader makes the cut after the cloud's first listing, and operators' requests wait for that.
