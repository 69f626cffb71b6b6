# A shared pool lacked room for large models, and for arms

- **Found by:** an independent tester.
- **How it showed:** Of eight models of 9 GB on machines of 16, four had one copy, and a rollout never started. Nor did one after an A/B arm. Most of the budget was unspent.
- **Cause:** The plan took memory as a sum that packs to 90%, and counted one version of each model. Placing never moved a busy copy to make room, which 3 of 12 random sets of sizes then showed.
- **Fix:** The plan also packs the copies whole, largest first, for every version that stays. A version that lacks its two copies may move busy ones. Under a short budget one copy of each comes first, then the demand, then the rest. 150 random sets of sizes then got every copy and rollout. That is no proof, since placing moves copies only one step.
- **Cost:** That pool has 18 machines, and not 12.
- **Test:** `TestLargeSharedModelsHaveTwoCopiesEach`, `TestASharedPoolGrowsForEachArm`, `TestModelsOfAnySizesGetTheirCopiesAndTheirRollouts` and `TestAShortBudgetGoesOnMemoryBeforeSpeedThatIsNotNeeded`.
