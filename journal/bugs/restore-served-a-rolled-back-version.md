# A restore gave queries to a version that was rolled back

- **Found by:** an independent tester, on real processes.
- **How it showed:** The backup was from before the first rollout. The rolled-back version's worker still ran, and scored half of the queries for good.
- **Cause:** Such a backup names no version, so every version that runs gets queries.
- **Fix:** The leader drains such a worker as soon as it sees it beside another. Naming one version to serve was tried first, and a tester showed that it could pick a canary. Until the dispatchers have reported, both serve, each under its own name.
- **Test:** `TestARestoreFromBeforeTheFirstRolloutGivesARolledBackVersionNoQueries`.
