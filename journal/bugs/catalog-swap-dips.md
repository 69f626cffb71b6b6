# A new catalog on a full budget took the rating under a fixed demand

- **Found by:** a reading of the manual against promise 2, for which a new pool excuses nothing.
- **How it showed:** The rating fell to under half of the demand, and stayed there if the new types were too dear.
- **Cause:** Retiring types were a special case, which allowed a dip that no other swap may make under a fixed demand.
- **Fix:** The special case is deleted. Retiring machines that meet a fixed demand stay until the budget has room to replace them.
- **Cost:** On a full budget the swap waits for the operator, as a rollout does.
- **Test:** `TestANewCatalogOnAFullBudgetLeavesAFixedDemandMet`.
- **What failed:** Deleting the special case alone. A target that is short of the demand still set the goal down to which machines were released.
