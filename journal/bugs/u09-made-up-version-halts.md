# A dispatcher's credentials could halt the controllers

- **Found by:** a reading of the documents, which admitted it.
- **How it showed:** A join that named any unknown version halted the cluster until a restore.
- **Cause:** The halt believed every claim.
- **Fix:** Each config snapshot carries an HMAC of its version, budget and tenants, under a key that only controllers hold. A claim without a valid one counts before the upgrade is complete, and in an upgraded cluster for a number that was skipped. In a roll call it counts only after a restore, while a member runs an earlier release, or if no dispatcher vouches for the controllers' own history. The same goes for a claim to another cluster.
- **Tests:** `TestAMadeUpVersionHaltsNothing`, `TestAMadeUpVersionHaltsNothingInARollCall`.
- **What failed, or was guessed wrong, and what is left:** The proof can't ride in the hash, which old dispatchers would echo: checkers compare that with the controllers'. When every dispatcher has restarted too, a false claim is just what the only survivor would say to controllers on the wrong disks, which lack its key. So it must halt them.
