# An export had the planner's curves, and not the operator's

- **Found by:** Reading the code, while adding measured times.
- **Cause:** While some of a model's queries shared no call, the planner got curves that were stretched for that. The same function gave the catalog to exports and to new versions, which would have stretched them again.
- **Fix:** `PoolSettings` has the catalog's own profiles. Only `PlanningSettings` has what was learned.
- **Test:** `TestACorrectionIsPlannedByAndNeverExported`.
