# Three faults in the fixes for restores

**Found by** an independent tester, who was trying to break those fixes on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A price that was repeated during the wait dropped another model's raised price, and EC2 billed $1.80 on $1. So did the backup's own price | The operator's word was filed by the type's name, and even if it changed nothing | It is filed by offer. During the wait, an unchanged price is no word | `TestTheBackupsOwnPriceDuringTheWaitDropsNoRaise` |
| After any restore, a proven version no longer stood in for one that had lost its machines | Every version with no weight was kept apart for good | It stands in again once the registrars confirm the restore, unless an informant has called it a shadow | `TestAProvenVersionStandsInAgainOnceTheRegistrarsKnowItIsNoShadow` |
| A rollback during the wait turned off the later version that had all the machines | Any command since the restore overruled all that informants said of that model | A rollback overrules only weights that would bring its version back | `TestARollbackDuringTheWaitStillHearsWhichVersionServes` |

**Cost.** After a restore that the operator confirms, the backup's earlier version stands in for no other until it has had shoppers again.
