# Two old disks of five formed a second cluster

- **Found by:** an independent tester.
- **How it showed:** They led beside the running majority, and said "Saved" to a budget cut that was lost. One panicked with `tocommit is out of range`.
- **Cause:** The voters of an old roster completed each other's recovery at once. One that then heard of a later roster stayed in Raft with its forked log.
- **Fix:** They wait 2 s to be dialed, a log without a committed roster never wins, and a member that may have forked recovers again. [rival-clusters](../rival-clusters.md) has the design and the costs.
- **Test:** `TestFoundersThatReturnWithDisksFromBeforeAGrowthCatchUp`, `TestOldDisksWaitForThoseInTheirFlagsThatTheyNeverListed` and `TestASecondClusterOfOldDisksYieldsOnceItIsReached`.
