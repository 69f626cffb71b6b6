# The checker compared a row's 32 bits with whole versions

- **Found by:** an independent reader of the manual (D12 in [the contradictions](../contradictions.md)).
- **How it showed:** In a made-up record of a restored cluster, every reply named a version that "no controller saved". No scenario plays a restore, so no run showed it.
- **Cause:** A restore lifts the version past 32 bits, and a row has only those.
- **Fix:** The checker takes the saved version that ends in the row's bits. The format is the same, so other readers go on working.
- **Test:** `TestVersionsOfOver32BitsAreJudgedWhole`.
