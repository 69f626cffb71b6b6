# W3: without a list of models, any worker scored any model's queries

- **Found by:** an independent test, on real processes.
- **How it showed:** Status 200 under one model's name with another's scores: before a rollout, after a restore, and at a dispatcher that had missed the rollout.
- **Cause:** The gateway dropped the name while no models were listed, and every version in a cell answered to the empty name and to `ranker`.
- **Fix:** The leader saves the name of the first real model, and dispatchers turn other workers away. The first workers wait for that. A gateway resolves the name once and sends it on. Routers check each reply with `config.Routes.Answers`. While controllers of an earlier release can't save the name, a named query still goes only to its own model, and a nameless one to `ranker` or to the cell's only model.
- **Tests:** `TestOnlyItsOwnModelScoresAQuery`, `TestARequestIsResolvedToOneModelOrRefused`, `TestAReplyIsJudgedByTheNewestRoutes`, `TestAClusterWithoutAListKeepsToItsFirstRealModel`.
- **What failed, or was guessed wrong:** Letting another model take over while the saved one has no machine would bring the bug back in any outage, so only a catalog that names a model can change it. Simulated machines need no saved name: they may run the catalog's model.
