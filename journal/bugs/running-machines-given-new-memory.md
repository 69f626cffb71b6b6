# Running machines were taken to have their type's new memory

- **Found by:** an independent tester.
- **How it showed:** After a catalog raised `memory_gb`, loads failed, a new model answered nothing, and a rollout was rolled back.
- **Cause:** Placing went by the catalog alone.
- **Fix:** Each worker reports its memory, and is ordered no more. The edit has the type's machines replaced, and plans go by the least that rented ones have reported. A second tester broke our first form of this in three ways. The figure was forgotten when those machines left, so 200 were rented in 150 s. One small worker of the operator's multiplied the pool by six. And machines that waited for a replacement loaded nothing.
- **Cost:** A higher `memory_gb` replaces the pool once. A new leader that sees no machine of the type may rent it once more.
- **Test:** `TestARunningMachineKeepsItsMemoryWhenItsTypeGetsMore`, `TestMachinesWithLessMemoryThanTheirTypeHoldEveryModel`, `TestATypeIsNotRentedAgainForMemoryThatItsMachinesLacked`, `TestASmallWorkerOfTheOperatorsRentsNothing` and `TestMachinesThatWaitForLargerOnesStillLoadModels`.
