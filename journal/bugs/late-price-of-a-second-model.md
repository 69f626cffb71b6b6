# A late price for a second model's type landed on other instance types

- **Found by:** an independent test of [an earlier fix](late-price-after-a-rollback.md), on real processes.
- **How it showed:** Only `ads` had the type. Its price arrived after a rollout of `ads` had brought dearer instances, and EC2 billed $3.70 on a budget of $2.
- **Cause:** A plain name was checked against the default model's rollouts, but its price goes to whichever model has the type.
- **Fix:** Where a type has instance types, its price conflicts with any model's later rollout, rollback or retirement.
- **Cost:** A price or a catalog that crosses an unrelated rollout must be sent again.
- **Test:** `TestALatePriceIsNoneForWhatAnotherModelHasRolledOutSince`.
