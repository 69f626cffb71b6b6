# A file of profiles replaced a model's own instance types

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** After `rollout --catalog`, or the default model's new profiles, a model rented the default model's instance types.
- **Cause:** A new version took the first offer of that name, and the cluster's catalog overwrote every version's. Instance types in a rollout's file were ignored.
- **Fix:** A new version starts from its own model's offers, and takes those that its file names. The cluster's catalog leaves a model's own instance types alone.
- **Tests:** `TestAModelKeepsItsOwnInstanceTypesUntilItIsGivenOthers`.
