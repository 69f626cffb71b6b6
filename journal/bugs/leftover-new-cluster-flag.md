# A leftover `--new-cluster` founded a second cluster

- **Found by:** an independent tester.
- **How it showed:** A once lone controller lost its disk, and led on the first budget beside the other two, or panicked.
- **Cause:** A founding didn't wait to be dialed.
- **Fix:** It waits 2 s, and founds nothing while a controller of an existing cluster dials it as a member. If it was cut off, it stops once that cluster's leader reaches it. See [rival-clusters](../rival-clusters.md).
- **Test:** `TestAMemberThatItsClusterReachesFoundsNoOther` and `TestAStrayFoundingEndsOnceTheRealLeaderReachesIt`.
