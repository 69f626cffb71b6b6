# A cluster that was founded anew rented a pool beside the lost one's

- **Found by:** a reading of the code.
- **How it showed:** After every disk was lost, `--new-cluster` doubled the bill, and only the log said so. A restore did the same beside a cluster that had been founded meanwhile.
- **Cause:** Another cluster's instances were neither ended nor counted.
- **Fix:** The clusters whose instances a founding or a restore finds under its tag are saved as its predecessors. Their bill comes out of the budget until they end, and `status` and `versions` say so. While one of their instances is seen to run, or one of an earlier release's, nothing is rented until the listings have caught up.
- **Tests:** `TestAClusterThatIsFoundedAnewRentsOnlyWhatTheLostOneLeaves`, `TestACutLeavesRoomForTheLostClustersMachines`, `TestARestoredClusterCountsTheMachinesOfOneThatWasFoundedMeanwhile`.
- **What failed, or was guessed wrong, and what is left:** A lost cluster and a live one with a steady pool leave the same listings, so neither may be ended, and both must be counted. Counting every other cluster would let a newcomer starve the first, so only the later one counts. That one waits 5 minutes on EC2, and has only the rest of its budget. A lost cluster that no listing shows yet [was dealt with later](founded-before-the-listing.md). An independent test found that the first fix waited for instances that had ended, and that a new leader evicted its pool for them between two pages of a listing: `TestMachinesThatHaveEndedCostALaterClusterOrLeaderNothing`. A reading of the code found that a restore took a live, later cluster for a predecessor, and evicted its own pool. Later clusters are now saved, so a backup knows them: `TestARestoreKeepsItsPoolBesideAClusterThatTheBackupKnew`. One that came after the backup [is known to the witnesses](restore-beside-a-later-cluster.md).
