# The upgrade from format 1 spent a damaged budget

- **Found by:** an independent test.
- **How it showed:** One flipped bit turned a lone controller's $2 into $6.
- **Cause:** Nothing in such a log repeats the first budget.
- **Fix:** A log that no other can be compared with must have the budget of `--settings`, or a saved reason for its own. Otherwise the controller stops, and leaves the file alone.
- **Tests:** `TestALoneLogOfFormat1NeedsAReasonForItsBudget`.
- **What failed, or was guessed wrong, and what is left:** Damage to another setting of such a log, or to a ledger of format 1, still passes if it leaves a well-formed value, and no fix exists. Those files have no checksum and no copy. So a log whose demand was 300 and now reads 700 is byte for byte the log of a cluster that was given 700, which must open whole. The settings file can't decide, since it may have been edited after version 1. A lower price in a log rents nothing, as the cloud refuses it.
