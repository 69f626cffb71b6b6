# A file of profiles gave one model another's instance types, at its own price

- **Found by:** an independent test of the [second fix](cloud-fixes-retested.md) to catalogs, with a loopback mock of EC2.
- **How it showed:** A model that had been moved to a cheaper instance type went back to the dear one, and the bill passed the budget.
- **Cause:** A type without instance types took those of the first version that had any.
- **Fix:** It takes those of the version that the file is for.
- **Tests:** `TestAFileOfProfilesKeepsItsOwnModelsInstanceTypes`.
- **Its twin,** from a reading of the code: `larkspur price` set one price for versions with different instance types. It now sets those that rent the same. `TestAPriceHoldsOnlyForTheInstanceTypesThatItWasGivenFor` shows it.
