# A late price or catalog landed on other instance types

- **Found by:** an independent test of [an earlier fix](price-of-another-version.md), on real processes.
- **How it showed:** A catalog arrived after a rollback, or a price after two rollouts and a retirement. It priced instance types that it was never meant for, and EC2 billed $4.20 on a budget of $2.
- **Cause:** A price conflicted only with the catalog of a version that was still listed, and a catalog with no rollback.
- **Fix:** Where types have instance types, both conflict with any later rollout, rollback or retirement of their model.
- **Test:** `TestALatePriceOrCatalogIsNoneForTheInstanceTypesThatAreLeft`.
