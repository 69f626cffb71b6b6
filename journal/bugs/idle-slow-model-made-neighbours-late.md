# Slow models with no queries cost a neighbour its 99%

**Found by** an independent tester, with three models of 300 ms a call beside one that was due in 150 ms.

**Cause.** Each idle version had a trial batch every 3 s, in a slot that the dispatcher took to be free.

**Fix.** While a shared machine is in use, a version whose smallest batch takes over 20 ms gets no routine call. It is still asked whether it is ready, and gets a trial after any failure. If it breaks and still says that it is ready, its next query finds that out, and is tried elsewhere.

**Test.** `TestASlowModelWithNoQueriesGetsNoCallsWhileItsNeighbourIsInUse`.

**While it loads,** its timings took the slot in the same way. A version whose trial batches took over 20 ms is now timed beside the others' batches, as its probe always was. Its first cost may be too high for that, until real batches correct it. A server that runs only one call at a time still makes the neighbour wait. The test is `TestTheLoadOfASlowModelMakesNoNeighbourLate`.
