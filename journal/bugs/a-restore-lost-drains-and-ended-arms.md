# A restore lost drains, ended arms and some rollbacks

*Model-written.*

**Who found it.** Independent testers. Each was a known issue.

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| A worker that was drained after the backup served again | No informant told of a drain | A legacy names up to 256 drained machines, which the restore drains once it finds them. A later `undrain` that the backup lacks is lost | `TestARestoreKeepsALaterDrain` |
| An arm had a step rolled back before the backup, and was ended after it. It got its share again | Its end looked like the rollback that the backup had | A model remembers such an end | `TestAnArmThatWasTakenBackTwiceStaysEndedAfterALaterRollout` |
| A version came back that only an earlier release's node knew to be rolled back | That release tells of no aims | The restore takes that node's weights, or else rolls the backup's latest rollout back. If neither leaves the version out, it still only says so | `TestARestoreRepeatsARollbackOfAnEarlierRelease` |
| After a backup from before the first rollout, a later version's good queries were `invalid` | An open model has one number of features | If an informant's version has another, only the machines check it. With no informant it stays the backup's | `TestABackupFromBeforeTheFirstRolloutTakesALaterVersionsFeatures` |
