# A cut of a budget that two models shared could not be saved

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** With one automatic demand and one fixed, every cut in a wide range got 500, and the bill stayed.
- **Cause:** Each version's allowance was worked out after the previous ones' evictions, and together they passed the budget.
- **Fix:** A draft that is still over the budget is tended again. If it is over even then, machines go from whichever version spends most.
- **Tests:** `TestEveryCutIsSavedBesideAnAutomaticDemand`.
