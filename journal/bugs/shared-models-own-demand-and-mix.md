# A shared model's own demand and sizes weren't rented for

- **Found by:** an independent tester.
- **How it showed:** A model with a demand of 200 beside `auto` had 37% answered, and the other was rated 7 under a load of 25. One whose queries were eight times the declared size had 55%.
- **Cause:** The pool had one forecast and one measured mix, and its time was divided by the demands at once.
- **Fix:** Own demands are added to the forecast. Each model has its own rated and planned mix. A rise of either counts only as far as the pool has grown for it. A new leader tells the rises from the saved ratings, which a second tester showed to be needed.
- **Cost:** A new model has as little as 1% of its demand until its machines have booted. Each model whose mix differs saves it.
- **Test:** `TestAFixedDemandIsRentedForInASharedPoolOnAuto`, `TestASharedPoolIsRentedForEachModelsOwnSizes`, `TestANewSharedModelTakesNoTimeFromTheOthersWhileItsMachinesBoot` and `TestANewLeaderLeavesTheOtherModelsTheirTimeWhileMachinesBoot`.
