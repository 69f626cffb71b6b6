# W15: a version with weight 0 scored every query while another had other inputs

- **Found by:** an independent test, on real processes.
- **How it showed:** 181 of 181 queries by the version that had been replaced, by REST and by the Go client.
- **Cause:** A query that not all versions took was pinned to the first by name that did.
- **Fix:** `route.Choice` picks the shopper's version first. If that can't take the tensors, the heaviest that can does. One without weight stands in only for one without machines. Each such query counts as `Diverted` for the shopper's own version, so a canary that takes nothing can be judged.
- **Tests:** `TestAQueryGoesByWeightAmongTheVersionsThatTakeIt`, `TestAQueryThatAnotherVersionIsGivenCountsAgainstItsOwn`.
- **What failed, or was guessed wrong:** Calling the canary's shoppers' queries invalid is simpler, but fails callers whom the old version serves well.
