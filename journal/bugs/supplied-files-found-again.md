# The supplied units and chart could found a second cluster

- **Found by:** an independent reader of the manual.
- **How it showed:** The systemd steps left it to the operator to remove `--new-cluster`. Under Argo CD, each sync rendered the chart as a first install, and opened the hour for founding again. With all disks lost, either founded a cluster on the first budget.
- **Cause:** The permission to found had no end in the unit, and in the chart its end counted from each rendering.
- **Fix:** The unit takes only a time, `NEW_CLUSTER_UNTIL`, and ignores `FIRST_START`. A rendering that can't see the cluster gives no permission, so such an install names its own `newClusterUntil`.
- **Since:** Such a rendering [makes no credentials](each-sync-made-new-credentials.md) either.
- **Tests:** `TestNoLineLeftInTheUnitsSettingsFoundsAClusterLater` and `TestWithCredentialsFromElsewhereEveryRenderingIsTheSameAndFoundsNothing`.
