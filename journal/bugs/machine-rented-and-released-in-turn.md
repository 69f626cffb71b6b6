# On a short budget, a machine was rented and released four times a second

- **Found by:** a reading of the versions that an independent test's script left.
- **How it showed:** One model held a machine from before a fall in price, and another model was short. A machine was requested and "not needed" in turn, for good. On EC2 each is a minimum bill.
- **Cause:** A model's floor is the price of one machine, taken as the mean of those that it holds. Renting a cheaper one lowered it, so the other model was owed money, and the booting machine was given up. That raised the floor again.
- **Fix:** The floor goes by the machines that serve, since those that are booting go first.
- **Test:** `TestAShortBudgetRentsAndReleasesNothingInTurn`.
