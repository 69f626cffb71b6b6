# A restore from before a rollout ended every machine

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** On EC2, nothing was answered for over 5 minutes.
- **Cause:** The machines ran a version that the backup lacks, so they were released, while nothing could be rented.
- **Fix:** If they serve the backup's one model, they join the pool, and are replaced once renting is allowed. On a full budget that goes in waves.
- **Tests:** `TestARestoreFromBeforeARolloutKeepsServingUntilItCanRent`.
- **What failed, or was guessed wrong, and what is left:** Renting with the money of the released machines could pass the budget beside machines that aren't listed yet. Machines of a type that the backup lacks, or of a version that its list of models lacks, can't be given queries, and are still released.
