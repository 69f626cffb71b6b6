# A restore gave queries to a version that was rolled back

- **Found by:** an independent tester, on real processes.
- **How it showed:** The backup was from before the first rollout. The rolled-back version's worker still ran, and scored half of the queries for good.
- **Cause:** Such a backup names no version, so every version that runs gets queries.
- **Fix:** The leader names the version to serve as soon as it sees a rolled-back one beside another. Until the dispatchers have reported, both serve, each under its own name.
- **Test:** `TestARestoreFromBeforeTheFirstRolloutGivesARolledBackVersionNoQueries`.
