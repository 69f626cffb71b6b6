# Three faults in the fixes for restores

**Found by** an independent tester, who was trying to break those fixes on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A price that was repeated during the wait dropped another model's raised price, and EC2 billed $1.80 on $1. So did the backup's own price | The operator's word was filed by the type's name, and even if it changed nothing | It is filed by offer. During the wait, an unchanged price is no word | `TestTheBackupsOwnPriceDuringTheWaitDropsNoRaise` |
| After any restore, a proven version no longer stood in for one that had lost its machines | Every version with no weight was kept apart for good | It stands in again once the registrars confirm the restore, unless an informant has called it a shadow | `TestAProvenVersionStandsInAgainOnceTheRegistrarsKnowItIsNoShadow` |
| A rollback during the wait turned off the later version that had all the machines | Any command since the restore overruled all that informants said of that model | A rollback overrules only weights that would bring its version back | `TestARollbackDuringTheWaitStillHearsWhichVersionServes` |

**Cost.** After a restore that the operator confirms, the backup's earlier version stands in for no other until it has had shoppers again.

**A later rollback erased a rollout's standing.** A second tester rolled a version out after a restore, and then rolled another one back. A late registrar then undid the first rollout, because only the model's present phase was asked whether a command overrules informants. Each command that is no rollback is now recorded, and overrules them for good. The cost is that a late informant's rollback isn't repeated after such a command, even if that command was rolled back itself. The test is `TestALateRegistrarUndoesNoRolloutThoughALaterOneWasRolledBack`.

**A second restore forgot the proven versions.** The same tester restored again during the wait, and the proven version never stood in. The first restore had put it apart already, so the second one listed nothing as doubted. A restore of an unconfirmed state now keeps the earlier list. The test is `TestAProvenVersionStandsInAgainAfterASecondRestoreDuringTheWait`.
