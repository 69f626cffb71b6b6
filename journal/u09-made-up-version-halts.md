# A dispatcher's credentials could halt the controllers

**Found by.** A reading of the documents, which admitted it.

**How it showed.** A join that named any unknown version halted the cluster until a restore.

**Cause.** The halt believed every claim.

**Fix.** Each config snapshot carries an HMAC of its version, budget and tenants, under a key that only controllers hold. A claim without a valid one counts only where a loss is possible anyway: during a roll call, before the upgrade is complete, or in an upgraded cluster for a number that was skipped, since dispatchers of earlier releases have no proofs.

**Tests.** `TestAMadeUpVersionHaltsNothing`.

**What else was tried, and what is left.** The proof can't ride in the hash, which old dispatchers would echo: checkers compare that with the controllers'.
