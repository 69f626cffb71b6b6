# A price went to another version's instance types

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** `ranker/1` ran `small` at $0.10, and `ranker/2` on larger instances at $0.30. `larkspur price small 0.11` priced those of `ranker/2`, and EC2 billed over the budget. So did a price that was sent before the rollout, and arrived after it.
- **Cause:** A plain name meant the version with most weight, while `status` shows the first version's type under that name.
- **Fix:** A plain name is refused where the default model's versions rent different things, and `ranker/1:small` names the first. So is a file without instance types that changes such a price, unless `--model` names the version. Where types have instance types, a price or a catalog conflicts with any later rollout, rollback or retirement of its model.
- **Tests:** `TestAPriceMustNameItsVersionWhereTheyRentDifferentThings`, `TestAPriceFromBeforeARolloutIsNoPriceForItsInstanceTypes`, `TestAFileOfProfilesMustNameItsVersionWhereTheyRentDifferentThings`.
- **What failed, or was guessed wrong:** The name had meant the first version, and [then the serving one](price-crosses-markets.md). Each guess overspent for an operator who meant the other. The first fix [missed some late changes](late-price-after-a-rollback.md).
