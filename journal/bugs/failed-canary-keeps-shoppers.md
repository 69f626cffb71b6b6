# A failed canary kept its shoppers

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** With the old version rated under the demand, a tenth of the queries got 400 for good.
- **Cause:** Weights move only if the rating holds, and the failed version's rating counted.
- **Fix:** The leader's own rollback is an immediate one.
- **Tests:** `TestAFailedCanaryLosesItsShoppersEvenIfTheOthersAreShort`.
