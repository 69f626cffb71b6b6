# A restore from before a rollout ended every machine

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** On EC2, nothing was answered for over 5 minutes.
- **Cause:** The machines ran a version that the backup lacks, so they were released, while nothing could be rented.
- **Fix:** If they serve the backup's one model, they join the pool, and are replaced once renting is allowed. On a full budget that goes in waves, and a rollout is refused meanwhile. If the backup lists models, their version is listed with its share of the weight, and rolled back.
- **Tests:** `TestARestoreFromBeforeARolloutKeepsServingUntilItCanRent`, `TestARestoreFromBeforeALaterRolloutRollsItBack`.
- **What failed, or was guessed wrong, and what is left:** Renting with the money of the released machines could pass the budget beside machines that aren't listed yet. The first fix covered only a backup without models, and a rollout then took the wrong version for the first: an independent test found both. Listing the version would serve there too, but such a cluster could no longer go back to `ae0c69b`. Machines of a type or a model that the backup lacks are still released, as are those of a version that it lacks if it was taken in a rollout.
