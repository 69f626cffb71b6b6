# A changed configuration still answered under a version's name

- **Found by:** an independent check on real processes, with a stand-in for Triton whose scores depend on `config.pbtxt`.
- **How it showed:** After a reload behind the worker, a change of an ensemble's step, or a new type's first machine, answers named the version and held other scores. So did the first answers of unshared machines that differed.
- **Cause:** The digest was read twice a second, left steps out, and was settled apart for each type. Unshared machines served before it was saved, and a cluster with no list of models forgot it.
- **Fix:** The worker reads it after each batch, with the steps. Types that run a model alike must agree, and a machine waits for the save. [a-versions-configuration](../a-versions-configuration.md#four-ways-round-the-first-design) has the options.
- **Cost:** About 0.1 ms for each batch on a server that states a configuration.
- **Test:** `TestNoBatchCountsThatWasScoredAfterAChangeBehindTheWorker`, `TestAnEnsembleIsRefusedOnceAStepHasChanged`, `TestALaterTypeMustHaveTheConfigurationOfOneThatRunsTheModelAlike`, `TestAMachineWithAnotherConfigurationSharesNoQueryAndNamesNoVersion` and `TestAnOpenModelsVersionKeepsItsConfigurationWhileItIsAwayAndThroughTheFirstRollout`.
