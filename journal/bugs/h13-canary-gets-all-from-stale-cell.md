# H13, in the routers: one cut link gave a small canary all the queries

- **Found by:** an independent test, on real processes.
- **How it showed:** The old version's machines idled while the canary refused 62%.
- **Cause:** A dispatcher that didn't know of the rollout sent no shares, which routers read as no machines.
- **Fix:** It gets the rollout from its peers. Until then, routers count its cell's weight for the version that its machines run.
- **Tests:** `TestACellThatHasMissedARolloutKeepsItsVersionsQueries`.
- **What failed, or was guessed wrong:** Nothing.
