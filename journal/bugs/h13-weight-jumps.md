# H13: a short outage gave a small version every query

- **Found by:** an independent test, on real processes.
- **How it showed:** After the old workers were frozen for 6 s, one new worker had all the weight for good. A rollback did the same.
- **Cause:** A weight may move ahead of its rating if the versions that lose are weaker still. A rating of 0 allowed any move, and weights never went back.
- **Fix:** Rented machines that are out of touch, and not yet given up, are no reason to move. Nor are the operator's workers, for 30 s. A move that is made for weakness is saved as such, and undone if the machines come back before the new version carries the demand, even after the rollout has ended.
- **Tests:** `TestAnOutageOfTheVersionThatLosesLeavesTheWeightsAsTheyWere`, `TestAShortOutageCostsTheOldVersionNoRentedMachine`, `TestARolloutEndsOnceTheOldWorkersHaveStoppedForGood`.
- **What failed, or was guessed wrong:** Deleting the case of a version without machines isn't enough: one old worker that stays well has nearly the same effect, and workers that are replaced in place by slightly slower ones would never finish. My first try missed the 300 ms in which a machine that is back isn't rated yet, and the weight jumped then.
