# Old folders made a second majority

**Found by** an independent tester, on real processes. Two registrars were replaced, and their old hosts returned behind a partition on disks that were rolled back. 100 of 100 IDs got two predictions. A review found two more ways: a copy of a stopped folder after a confirmed restore, and a clone of one host.

**Cause.** A restart after a crash needed only a majority, and two old folders are one. `confirm-restore` ended the leader's doubt about identities, of which it says nothing.

**Fix.** [A restart needs a witness](../registrar-identities.md#a-restart-needs-a-witness), and a new identity needs the leader too. The tester's script now has 0 of 100.

**Tests.** `TestOldFoldersThatReturnBehindAPartitionMakeNoSecondMajority`, `TestNoIDIsWonTwiceWhenReplacedHostsReturnOnOldDisks`, `TestARestoreRecordsNoSecondStartOfACopiedFolder` and `TestACloneOfOneRunningHostMakesNoSecondMajority`.
