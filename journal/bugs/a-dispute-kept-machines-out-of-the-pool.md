# A dispute and a change of live data kept every machine out of the pool

**Found by** an independent tester, in [the repair of the comparison](the-comparison-hurt-sound-pools.md).

**How it showed.** Two odd queries had a sound pool disputed, and the models' shared data then changed once. When the dispute lapsed, every query got `overloaded`, until the workers were restarted.

**Cause.** A machine leaves and joins again as a dispute begins or ends. A join takes another answer to the probe for a server that has come back with other weights, and refuses it.

**Fix.** A machine that left only for a dispute treats the change as one in a running server. It joins, and answers as `(unknown)`.

**Test.** `TestAnswersThatChangeDuringADisputeKeepNoMachineOutOfThePool`. The name stays lost until a restart, which `TestKnownIssueLiveDataThatFirstChangesDuringADisputeCostsNoName` shows.
