# Four simulated cases broke promise 2 once a founding took 2 s longer

- **Found by:** CI.
- **How it showed:** `rated-noisy` had 83.2% in time where 85% is wanted, and `lost-zone-noisy` 62.98% for 63%. Random schedule 990494 had 98.8% in one window. Shared schedule 1 released a needed machine 2.7 s into a zone's silent loss, and a model had 98.7%.
- **Cause:** The first three pass just before `93032363`, and fail with it. That commit changes only the controllers' consensus, and [has a founding wait 2 s](../rival-clusters.md), so the runs meet other chance events. The fourth wasn't bisected. Why each then misses wasn't traced.
- **Not fixed.** A second cluster is the worse bug, so the wait stays.
- **Tests:** They keep their bounds, and are expected to fail: `TestKnownIssueACellOnNoisyHostsLeavesNoCapacityUnused`, `TestKnownIssueAFewRandomSchedulesStillBreakPromise2` and `TestKnownIssueSomeSchedulesOnSmallSharedPoolsBreakPromise2`.
