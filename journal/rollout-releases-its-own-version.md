# A rollout on a short budget released the only machine of the version that it raised

- **Found by:** an independent test of the fix of H15, on real processes.
- **How it showed:** `rollout ranker/2 --to 50` left that version with a tenth of the weight and no machine, and the money lay idle.
- **Cause:** During a rollout, only the heaviest version was entitled to its one machine.
- **Fix:** So is every version that has weight and is to keep some.
- **Tests:** `TestARolloutOnAShortBudgetKeepsTheMachineOfTheVersionThatItRaises`.
- **Still open:** Two models that are both short can leave a cheap machine's price unspent, since each is planned within its own allowance. `TestKnownIssueTwoShortModelsSpendTheWholeBudget` shows it.
