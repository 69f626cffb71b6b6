# One failed load, or one slow unload, rolled a good version back

- **Found by:** stand-ins with one failed download, and with an unload of 12 s.
- **How it showed:** The rollout was rolled back, though any later load would have worked.
- **Cause:** The first failure on any machine was blamed on the version, and a load waited only 5 s for memory.
- **Fix:** A load gets three tries, and waits for memory for up to `load_timeout`.
- **Cost:** A damaged version is rolled back 8 s later.
- **Test:** `TestAVersionIsBlamedOnlyAfterItsLoadHasBeenTriedAgain` and `TestALoadWaitsForTheMemoryOfASlowUnload`.
