# A saved cut wasn't carried out once the majority was lost

- **Found by:** a model's review of the manual's edges.
- **How it showed:** Only in a test.
- **Cause:** Only a confirmed leader released machines, though no version takes an evicted one back.
- **Fix:** A running controller that has known no leader for 5 s releases them.
- **Test:** `TestASavedCutIsCarriedOutWithoutAMajority`.
