# H15: dividing the budget released needed machines, and left the money unspent

- **Found by:** an independent test, on real processes.
- **How it showed:** A small model lost its only machine when another's demand rose. A model on the operator's workers, or at its quota, took two thirds of another's.
- **Cause:** Entitlements were fractions of the budget by work, and every version over its own gave machines up, whether or not anyone could buy one with the money.
- **Fix:** An entitlement lies between one machine and what the version could buy. A version is owed only whole machines, and only that much is taken, from those furthest over theirs. A version that has no target yet takes nothing. A fixed demand that is met keeps its machines against an automatic one, which any client can raise.
- **Tests:** `TestAShortBudgetLeavesEachSmallModelItsMachine`, `TestNoMachineGoesForMoneyThatCannotBeSpent`, `TestAFloodTakesNoMachineFromAFixedDemand`, `TestEntitlementsStayWithinTheBudgetAndUseIt`.
- **What failed, or was guessed wrong:** A floor alone leaves the sold-out and quota cases, and whole machines alone fail with three small models. A cloud that tells of a shortage only by refusing can still cost one round of releases.
