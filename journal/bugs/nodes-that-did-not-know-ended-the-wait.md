# Nodes that didn't know ended the wait

*Model-written.*

**Who found it.** An independent tester, on real processes. The last two cases came from reading, while the others were fixed.

**What happened.** The bill was $1.00 under a confirmed cut to $0.30, or a revoked token was served.

| trigger | cause | test |
| --- | --- | --- |
| Every registrar was down during the change, and a backup was then restored | The command succeeded with no witness | `TestRegistrarsThatAllMissedARevocationConfirmNoRestore`, `TestACommandThatTightensALimitSucceedsOnceMostRegistrarsHaveSyncedIt` |
| Old disks beside two blank registrars, or two on older folders | Any answer counted | `TestBlankRegistrarsDoNotVouchForOldDisks`, `TestRegistrarsWhoseFoldersAreOlderThanTheOldDisksDoNotVouchForThem` |
| 0.6.0's `restore` wrote the folder | Only this release's command began the wait | `TestAFolderThatAnEarlierReleaseRestoredWaitsToo` |
| Old disks from before the first tenant | That wait left the client token out | `TestOldDisksWithNoTenantsWithholdTheClientToken` |
| A second restore during the wait | A dispatcher with the first one's version counted as having kept running | `TestASecondRestoreDuringTheWaitWithholdsTheClientToken` |
| A raise in only one log of 0.5.0 | The word kept it | `TestARaiseInOnlyOneLogOfAnEarlierReleaseIsDroppedAtTheWord` |
| Old disks beside dispatchers that were all cut off | They vouched for the disks | `TestDispatchersThatKeptRunningDoNotVouchForOldDisks` |
| Old disks from the middle of a wait | Its witnesses still counted | `TestOldDisksFromTheMiddleOfAWaitAskEveryWitnessAgain` |

**Fix.** [One wait, closed by default](../one-wait.md).
