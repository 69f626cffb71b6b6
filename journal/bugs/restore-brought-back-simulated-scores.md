# A restore brought back simulated scores for a real model

- **Found by:** an independent tester, on real processes.
- **How it showed:** Simulated machines were rented and answered with 200, while the real worker was down.
- **Cause:** That the model is real was taken from the backup alone.
- **Fix:** It is a fact that every informant hands on.
- **Test:** `TestARestoreRentsNoSimulatedMachineForAModelThatWasReal`, `TestEverySavedFieldHasAClass`.
