# A restore forgot a raised price that only registrars or late witnesses knew

- **Found by:** an independent tester, on real processes.
- **How it showed:** EC2 billed $1.90 on a budget of $1.
- **Cause:** Prices came only with a dispatcher's or a folder's types, at the roll call, and only from the latest epoch. A restore that had been run once already passed for that.
- **Fix:** Prices are in the legacy, and any witness raises one unless the operator has set it since. A restore that never ran claims no epoch.
- **Test:** `TestAnyWitnessKeepsARaisedPriceUnlessTheOperatorHasSetItSince`, `TestARestoreThatIsRunTwiceStillHearsTheDispatchers`.
- **The first fix was incomplete.** Machines that were rented before a late witness kept the old price. They are now counted at the new one, or evicted (`TestALateWitnessRaisesThePriceOfWhatWasRentedMeanwhile`).
