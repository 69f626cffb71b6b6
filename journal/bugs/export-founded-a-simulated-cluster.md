# An export of a real cluster founded a simulated one

**Found** by founding a second cluster from `larkspur export`, after a real worker had joined the first.

**It showed** as made-up scores, with status 200 and the real model's name, until a real worker joined the second. Any catalog without `real: true` did the same.

**Cause.** Simulation was the default, and the export left out the saved fact that had ended it.

**Fix.** [Scores are simulated only on request](../simulation-on-request.md), and a real cluster's catalog is marked.

**Tests.** `TestTheExportOfARealClusterFoundsARealOne`, `TestALeaderThatWasNotAskedToSimulateEndsASimulation` and `TestScoresAreSimulatedOnlyOnRequest`.
