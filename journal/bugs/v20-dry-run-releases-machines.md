# V20: `budget 0 --dry-run` released serving machines

- **Found by:** an independent test, on real processes.
- **How it showed:** One model's rating fell from 642 to 418, for a demand of 600.
- **Cause:** A dry run was planned by the leader itself, and left its moves behind as the latest choice. It also wiped a canary's counts, and a model's measured load.
- **Fix:** A dry run is drafted and planned on a copy of the leader. Every edit is drafted on such a copy first, so that a refused one changes nothing either.
- **Tests:** `TestDryRunsChangeNothing`, `TestAnEditThatIsNotSavedLeavesACanarysBakeAlone`.
