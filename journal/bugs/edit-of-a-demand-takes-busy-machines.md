# An edit of one demand took another model's machines

- **Found by:** an independent tester.
- **How it showed:** Retiring an idle model left the busy one with 62% answered. Raising the common demand released 4 of its 10 machines. A floor rented for the first model alone.
- **Cause:** Edits went by the declared shares, and scaled parts that sum to more than the demand. Floors were the default model's.
- **Fix:** A model that leaves takes nothing that has gone to the others. A new common demand lowers no part under what its load calls for. A floor that names no model is divided by the declared shares.
- **Cost:** Floors that were saved before stay the default model's.
- **Test:** `TestRetiringAnIdleSharedModelLeavesTheBusyOneItsMachines`, `TestAHigherCommonDemandLowersNoModelsPart`, `TestALowerCommonDemandLeavesAModelThePartThatItUses` and `TestAFilesFloorIsSharedByItsModels`.
