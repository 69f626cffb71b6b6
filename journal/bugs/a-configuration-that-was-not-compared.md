# A configuration that couldn't be compared was taken on trust

**Found by** an independent test on real processes. A machine answered in a version's name with changed settings if it was the first with its protocol or backend, if its Triton refused `/config`, or if the change was in the `start` command.

**Cause.** Each of those had a digest of its own, or none, and the leader accepted the first of each kind. Two chance refusals at a join also turned the worker's check off for good.

**Fix.** The settings have one digest for all protocols and backends, and a digest also covers the `start` command and a refusal. One that doesn't agree with the version's waits for `larkspur accept-config`. [The journal](../a-versions-configuration.md#one-rule-for-every-machine) has the options.

**Tests.** `TestATypeWithAnotherBackendTakesNoChangedFile`, `TestOneFileHasOneDigestByBothProtocols`, `TestNoRunOfRefusalsTurnsTheCheckOff`, `TestAServerThatOnceDeniedHavingExtensionsIsAskedAgain`, `TestAnEditedStartCommandGetsNoQueriesUntilItIsAccepted`.
