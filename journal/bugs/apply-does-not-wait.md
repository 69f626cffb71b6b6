# `apply --wait` returned at once if no model was listed

- **Found by:** an independent tester.
- **How it showed:** It returned before any machine served.
- **Cause:** It asked each listed model, and a cluster that has had no rollout lists none.
- **Fix:** It then goes by the cluster's rating.
- **Test:** `TestApplyWaitsForMachinesThoughNoModelIsListed`.
