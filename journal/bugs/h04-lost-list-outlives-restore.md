# H4: running dispatchers and proxies kept a list of models that was gone

- **Found by:** an independent test, on real processes.
- **How it showed:** Nothing was served after a restore to a backup without a list, or through a proxy whose cluster was founded anew.
- **Cause:** A snapshot without models was ignored, no routes were sent for it, and routers kept the highest number of any cluster.
- **Fix:** The listing is rebuilt from every snapshot, every worker is judged again, and routes are always sent. Routes and memberships name their cluster.
- **Tests:** `TestRunningNodesActOnAVersionAsNewOnesDo`, which draws random sequences of snapshots, and `TestRoutesOfAClusterThatWasFoundedAnewReplaceHigherNumbers`.
- **What failed, or was guessed wrong:** Nothing.
