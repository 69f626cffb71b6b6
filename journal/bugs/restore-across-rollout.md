# A restore from before a rollout ended every machine

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** On EC2, nothing was answered for over 5 minutes. After the first fixes, a backup from a canary or a split, or from before two later versions, still lost half to all of the machines.
- **Cause:** The machines ran a version that the backup lacks, or gives less weight, so they were released, while nothing could be rented.
- **Fix:** No machine is released as spare until the restored cluster has counted what runs. Each version that they run is listed. Where the backup's weights leave a model short, the weights follow the versions' ratings, and the goals stay the backup's, so the rollout's own rules lead back. If the backup lists no models, the machines of its one model join the pool, and are replaced once renting is allowed. On a full budget that goes in waves, and a rollout is refused meanwhile.
- **Tests:** `TestARestoreEndsNoMachineUntilItCanRentWhateverWasRolledOut`, `TestARestoreFromBeforeARolloutKeepsServingUntilItCanRent`, `TestARestoreFromBeforeALaterRolloutRollsItBack`.
- **What failed, or was guessed wrong, and what is left:** Renting with the money of the released machines could pass the budget beside machines that aren't listed yet. The first fix covered only a backup without models, and the second only one later version and no rollout under way: independent tests found both. Listing the version would serve a backup without models too, but such a cluster could no longer go back to `ae0c69b`. Spare machines are billed for up to 5 minutes more on EC2, within the budget, and a canary may have more than its share until it is replaced. Machines of a type or a model that the backup lacks are still released, and so are those of the cluster's first version if the backup no longer lists it: the cloud doesn't name that one.
