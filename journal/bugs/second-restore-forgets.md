# A second restore undid a cut and a revocation

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** After a restore of an older backup and then of a later one, a revoked token got 200, and the bill was twice the cut.
- **Cause:** A restore kept only what bore on its own source, and overwrote the witnesses.
- **Fix:** It also remembers the witnesses' void tokens, and their budgets until another is set.
- **Tests:** `TestCutsAndRevocationsOutliveARestoreOfAnEarlierBackup`.
