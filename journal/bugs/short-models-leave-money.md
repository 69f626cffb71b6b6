# Two short models left money unspent

- **Found by:** a test of cuts and raises with two models.
- **How it showed:** 130 of 140 cents were spent, while both were under their demands and a machine cost 10.
- **Cause:** One's target needed a swap, which isn't made under a fixed demand that is out of reach. What it could have added without one was never asked.
- **Fix:** A pool that waits only for such a swap is planned again with all its machines kept, and rents what that adds.
- **Tests:** `TestTwoShortModelsSpendTheWholeBudget`, `TestRandomEditsOfASharedBudgetAreSavedAndComeToRest`.
