# A query waited for machines that its model didn't have, because another model had some

- **Found by:** seed 1 of the random faults with a pipeline.
- **How it showed:** While every machine of the light model was slowed a hundredfold, some queries were refused only after 15 ms. That broke `2.shedding`.
- **Cause:** A cell with no machine for a query waits for one while the cluster is rated for any load, since machines are then likely to be between two dispatchers. The heavy model's rating kept the cluster's above 0.
- **Fix:** The config snapshot marks the versions of a model that has no rating, and their queries don't wait.
- **Test:** `TestAPipelineKeepsThePromisesThroughRandomFaults`, seed 1.
