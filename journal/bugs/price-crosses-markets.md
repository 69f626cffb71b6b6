# A spot cap became the price of on-demand machines

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** EC2 billed $1.75 on a budget of $1, after `larkspur price` for one model.
- **Cause:** The command compared instance types, and not markets.
- **Fix:** One function says whether two copies of a type rent the same thing. A plain name now means the default model's serving version: it had meant the first, which a rollout may have left with other instance types.
- **Tests:** `TestASpotCapIsNoPriceForTheSameInstanceTypesOnDemand`. That meaning [was given up too](price-of-another-version.md).
