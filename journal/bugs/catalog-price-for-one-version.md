# A catalog's prices held for only one model version

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** After a price rise that `larkspur catalog` had stated, a rollback rented on-demand machines at the old price, over the budget.
- **Cause:** Each version has a copy of each type, and the edit replaced one version's.
- **Fix:** The price, market, instance types and quota of the new catalog go to every version's copy. One model's catalog [shares only its prices](cloud-fixes-retested.md).
- **Tests:** `TestACatalogsPricesHoldForEveryModelVersion`.
