# A worker leaked 170 KB each time that it rejoined

**Found by** a reading of the code, and shown by an independent tester: memory rose from 9 to 25 MiB in 90 rejoins.

**Cause.** A machine makes a new `Worker` for each stay in the pool, whether it is shared or not. Each added a hook to the node's turns, and a hook could never be removed.

**Fix.** `EachTurn` returns the function that removes the hook, and a worker calls it once it has stopped. The three event loops share one list type, `node.Hooks`. Every other hook lives as long as its process.

**Test.** `TestANodeDoesNotPileUpWorkersThatHaveStopped`.
