# The upgrade gave a second model stale instance types, at the price of others

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** On `c2b517d`, a type moved to cheaper instances by the settings file and `larkspur price`. Any `larkspur catalog` followed. After the upgrade a second model rented the old ones at the new price, and EC2 billed $3.50 on a budget of $2.
- **Cause:** The latest catalog vouched for every copy of a type. But that release's catalog went to one version, while its price went to all.
- **Fix:** A model's catalog vouches only if its listed versions agree, and no price, rollout, retirement or cluster's catalog came after it. Every other copy gets the file's instance types, which that release rented, at the higher price.
- **Twins:** a version that is kept for a rollback, one that has been retired since, and a price that named a version's type.
- **Cost:** Instance types that a catalog gave to only one of a model's versions must be given again after the upgrade. That release never rented them.
- **Test:** `TestTheUpgradeKeepsNoInstanceTypesThatACatalogMayNotHaveReached`.
