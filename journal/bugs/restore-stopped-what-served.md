# A restore from before a rollout stopped the machines that served

- **Found by:** an independent tester, on real processes. A seeded schedule found three more cases.
- **How it showed:** The operator's workers were refused for good, rented machines were released before their replacements booted, shared copies were unloaded, and 200 models came back one at a time.
- **Cause:** The backup was published first. Only the cloud's listings then brought a version back, one in each round, and the rebuild could end before its machines had been rated.
- **Fix:** The first version lists what informants knew to run, with their weights, and the backup's weights are goals. The cloud, shared machines and refused workers add any others, all in one round. The rebuild ends once the machines that it found are rated.
- **Test:** `TestARestoreFromBeforeARolloutKeepsEveryModelRated`, `TestARestoreFromBeforeARolloutKeepsTheOperatorsWorkers`, `TestARestoreUnloadsNoVersionBeforeTheBackupsHasLoaded`, `TestARestoreKeepsAVersionThatItsBackupLacksWhileTheCloudIsDown`, `TestARestoreWithNoInformantKeepsTheMachinesOfATypeThatItsBackupLacks`, `TestEditsOfEveryKindMixWithRestores`.
