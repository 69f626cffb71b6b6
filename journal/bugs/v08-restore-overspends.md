# V8: a restored cluster rented beside machines that it could not see yet

- **Found by:** a reading of the code, confirmed by an independent test.
- **How it showed:** $1.70 on a budget of $1, with listings 40 s late.
- **Cause:** The saved version is what makes a lagging listing harmless, and a backup lacks the machines that were rented since.
- **Fix:** A restore marks the version as uncounted. Until a whole listing was begun after the cloud's stated lag, the leader sends no request, not even one from the backup. The mark is cleared once the orphans have gone, or [joined the pool](restore-empties-pool.md).
- **Tests:** `TestARestoredClusterRentsNothingUntilTheListingsHaveCaughtUp`.
- **What failed, or was guessed wrong:** Launching a marker and waiting for it to be listed proves nothing, since each instance has a lag of its own. So this one case rests on the stated lag. It costs 5 minutes without renting after a restore on EC2.
