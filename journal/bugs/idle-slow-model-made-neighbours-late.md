# Slow models with no queries cost a neighbour its 99%

**Found by** an independent tester, with three models of 300 ms a call beside one that was due in 150 ms.

**Cause.** Each idle version had a trial batch every 3 s, in a slot that the dispatcher took to be free.

**Fix.** While a shared machine is in use, a version whose smallest batch takes over 20 ms gets no routine call. It is still asked whether it is ready, and gets a trial after any failure. If it breaks and still says that it is ready, its next query finds that out, and is tried elsewhere.

**Test.** `TestASlowModelWithNoQueriesGetsNoCallsWhileItsNeighbourIsInUse`.

**Still open.** Its probe and its timings take the slot in the same way while it loads. `TestKnownIssueTheLoadOfASlowModelMakesNoNeighbourLate`.
