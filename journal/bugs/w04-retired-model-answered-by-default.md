# W4: a query for a model that was being retired got the default model's scores

- **Found by:** an independent test, on real processes.
- **How it showed:** About one wrong answer for each retirement, with plain clients.
- **Cause:** The name was checked at the headers and looked up again after the body, where an unknown name meant the whole cluster.
- **Fix:** `State.resolve` checks and looks up in one step, on one state, after the body. There is no fallback.
- **Tests:** `TestARequestIsResolvedToOneModelOrRefused`.
- **What failed, or was guessed wrong:** Nothing.
