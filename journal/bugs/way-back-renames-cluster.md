# Going back and upgrading again renamed the cluster

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** Its own backup was then another cluster's. Restored, it revived a token and billed $3.70 on a budget of $2.
- **Cause:** The last release has no field for the name.
- **Fix:** The name travels as an entry in the list of removed dispatchers, which that release keeps.
- **Tests:** `TestAClusterThatGoesBackAndUpgradesAgainKeepsItsName`.
