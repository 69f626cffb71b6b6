# A rollout on a short budget released the only machine of the version that it raised

- **Found by:** an independent test of the fix of H15, on real processes.
- **How it showed:** `rollout ranker/2 --to 50` left that version with a tenth of the weight and no machine, and the money lay idle.
- **Cause:** During a rollout, only the heaviest version was entitled to its one machine.
- **Fix:** So is every version that has weight and is to keep some.
- **Tests:** `TestARolloutOnAShortBudgetKeepsTheMachineOfTheVersionThatItRaises`.
- **Left then:** Two models that were both short could leave a cheap machine's price unspent. That [was fixed later](short-models-leave-money.md).
