# A restart of every node lost the registrars' word on a cut

**Found by** an independent tester, who took a backup at $1, cut the budget to $0.30, restarted every node without the controllers' disks, and restored. The budget was $1 again, though the registrars had kept their folders. Old disks likewise brought no halt.

**Cause.** A registrar held the leader's keepsake only in memory.

**Fix.** It writes and syncs the latest, beside its IDs, and tries again each second if that fails. A controller names its cluster when it asks, since a registrar that has just started knows none.

Two things would otherwise have halted a sound cluster, now that a restart clears nothing:

- Every cluster of an earlier release has the same lineup number, so the file goes by the cluster's name. Before 0.4.0 that name came from the registrars' addresses, so there the first epoch is added. A backup from before 0.4.0 therefore gets no word from the folders.
- A restore by 0.4.0 or earlier, which is the way back from an upgrade, doesn't say what it gives up. A keepsake from before it is ignored.

Another tester then founded a cluster by mistake before the restore. Its keepsake, in memory, hid the lost one's on disk, which the restored leader then overwrote. A controller is now shown its own cluster's first (`TestAClusterThatWasFoundedByMistakeHidesNoOthersKeepsake`).

**Cost.** Two syncs at each registrar for each version, for which nothing waits. So a change that is acknowledged within a sync of the power cut may be in no registrar's folder.

**Tests.** `TestRegistrarsFoldersWitnessVersionsAfterEveryNodeHasRestarted`, `TestEachClustersLatestKeepsakeOutlastsTheProcess` and `TestAKeepsakeThatCouldNotBeSavedIsTriedAgain`.
