# Top K took `classification` from a server that serves it

- **Found by:** `TestAQueryThatAsksForClassificationGoesWhole`, and by comparing what the last release passed to a model with what was passed now. It was never released.
- **How it showed:** A server answered `7.000000:1:boots` in a direct call, and the cluster answered `7.000000:1`.
- **Cause:** The cluster answered the parameter itself on any list of scores, unless the server called itself `triton`.
- **What failed:** Leaving it also to a server that lists the `classification` extension. That was still a guess, and the older test's server lists none.
- **Fix:** A model's own request reaches its server unchanged. The cluster answers the parameter only where no server could: for a pipeline, a ranking query or a simulated model.
- **Tests:** that one, `TestAServerThatGivesClassesKeepsItsLabels` and `TestTheClusterGivesARankingQuerysClasses`.
