# An orderly stop on full or slow disks let an ID be answered twice

**Found by** an independent tester, on real processes. The registrars' disks were full, or took 50 ms a write. They and the dispatchers were stopped with SIGTERM and started again, while a proxy
was paused with an answer in its kernel. A copy of that query got a second prediction. After SIGKILL on full disks they rightly waited.

**Cause.** The folder's mark of a failed write was cleared by each save of the identity, and an orderly stop saves that last. A slow disk got one write for each turn, fell ever further behind, and
lost its backlog at the stop with no mark at all. The next run took the folder for whole, and put no gateway or proxy in doubt.

**Fix** (`keyfolder/mark.go`, `keyfolder/backlog.go`).

- Nothing erases the mark of a lost block: a failed write or sync, or one that found no room in the backlog. The registrar ignores it once 30 minutes of later blocks have made up for it.
- The mark is also set while any block is overdue, by a goroutine that waits behind no block. So it covers a kill as well as a stop.
- The blocks that wait go in one write, so a slow disk keeps up, and a stop leaves no backlog.
- A folder whose mark is later than its last block no longer claims to be complete, even if no node heard its last run.
- The list of gateways could say "stopped in good order" for one that the blocks had never had. After a loss of power, that one is now in doubt too.

The same two causes made a registrar lose its identity in a restart on a full or slow disk.

A second tester found two more cases. On read-only disks the mark failed too, and the ID was answered twice. A registrar that knows that now grants no new ID to gateways and proxies
(`TestRegistrarsThatCannotRecordALossGrantNothingNewToGateways`). And a mark caused waits at later restarts, though copies had long made up for it. It no longer does (`TestAFailureThatCopiesHaveMadeUpForCausesNoLaterWait`).

That fix had a fault of its own, which a third tester found. Such a registrar still said that it was voting and ready, so an operator or a StatefulSet would restart another, and
stock callers' IDs were `unavailable` for as long as that took. Only the vote had asked the disk. Now `Server.Voting` does too, so the registrar isn't ready, `status` shows it as `recovering`, and
one that starts on such a disk prints `{"voting":true}` only once the disk is mended (`TestARegistrarThatCannotRecordALossHoldsUpARollingRestart`). Only its log names the disk.
The same tester showed that copies make up only for a loss at the end of a folder. A gap in the middle still counts at each restart for 30 minutes, which errs on the safe side
(`TestKnownIssueAGapThatCopiesHaveMadeUpForCausesNoLaterWait`).

**Cost.** One read-only disk holds up a rolling restart. With most disks read-only, stock callers' IDs are `unavailable`. Two small writes for each spell of slowness. A kill in such a spell counts as a loss of power does.

**Left.** A disk that completes no write at all can't take the mark either. A mapped page would need no call, but a goroutine that blocks in a page fault stops the whole process at the next collection.

**Tests.** `keyfolder/mark_test.go`, `TestAFolderThatLacksItsLastBlocksIsNotDeepThoughNobodyHeardThem`, and `TestAnOrderlyStopThatOnlyTheListShowsLeavesItsGatewaysInDoubt`.
