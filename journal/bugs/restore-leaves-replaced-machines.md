# A restore left the machines of the cluster that it replaced

**Found by.** An independent test.

**How it showed.** After a mistaken `--new-cluster` and a restore, the bill was twice the budget for good.

**Cause.** They bore another name, so they were neither counted nor ended.

**Fix.** A restore that overwrites most of a cluster's folders takes over its machines.

**Tests.** `TestARestoreTakesOverTheMachinesOfAClusterThatItEnds`.

**What else was tried, and what is left.** One folder isn't enough, as that cluster may live on elsewhere. Until the restore, the new cluster still leaves the lost one's machines alone, and only logs that.

**A second restore disowned them again.** An independent test found that not even a budget of 0 ended them then. Only the restored state knew of the takeover, and the backup didn't. Folders and dispatchers now say it, as they do of cuts. The same test covers it.
