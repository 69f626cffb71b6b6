# A restart of the registrars lost every ID

**Found by** an independent tester. A gateway was stopped with an answer in its kernel, and the registrars were killed and started again. A dated copy got a prediction 10 s later, and then so did the first attempt.

**Cause.** Registrars kept their keys only in memory. For the same reason a restarted one wasn't ready for 30 minutes while a peer was dead, and a far gRPC caller was `unavailable` for as long after a majority's restart.

**Fix.** [They keep them on disk](../keys-on-disk.md), which has the costs.

**Tests.** `TestAStoppedGatewaysIDOutlastsARestartOfEveryRegistrar`, `TestADiskOnlyAddsKeys`, `TestWithAPeerDeadOnlyARegistrarWithASoundDiskIsSoonReady`, `TestAfterARestartOfAllOnlySoundDisksAreDeep`, and on real processes `TestTheIDsOfAProxyThatRunsOrHasLeftComeFree`.
