# A shared pool's catalog and `demand max` reached no model

- **Found by:** an independent tester.
- **How it showed:** Queries with a new catalog's features were `invalid`. With `demand max` the model was rated 0, and got no new copy.
- **Cause:** The features were written to a temporary model that stands for the pool. Placing read a demand of 0 as no load.
- **Fix:** The catalog's features and bytes go to every model. A model with the whole budget is placed for the pool's rating.
- **Cost:** None known.
- **Test:** `TestANewCatalogsFeaturesReachSharedModels` and `TestASharedModelWithTheWholeBudgetIsLoadedOnNewMachines`.
