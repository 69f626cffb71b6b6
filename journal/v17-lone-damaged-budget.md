# The upgrade from format 1 spent a damaged budget

**Found by.** An independent test.

**How it showed.** One flipped bit turned a lone controller's $2 into $6.

**Cause.** Nothing in such a log repeats the first budget.

**Fix.** A log that no other can be compared with must have the budget of `--settings`, or a saved reason for its own. Otherwise the controller stops, and leaves the file alone.

**Tests.** `TestALoneLogOfFormat1NeedsAReasonForItsBudget`.

**What else was tried, and what is left.** Damage to another setting of such a log still passes: no copy of it exists.
