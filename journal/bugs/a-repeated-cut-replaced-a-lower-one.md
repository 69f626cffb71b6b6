# A repeated cut replaced a lower one after a restore

*Model-written.*

**Seen.** The budget went from $10 to $5 and then $3. A backup with $10 was restored, and the request for $5, which had no ticket, arrived again before the registrars answered. The budget stayed at $5.

**Cause.** Whatever was saved after a restore counted as the operator's latest word.

**Fix.** [A budget of unknown age](../confirming-a-restore.md#a-budget-of-unknown-age) yields to a lower one that turns up. `TestARepeatedCutYieldsToALowerOneThatTheBackupLacks` and `TestAnOldFileUndoesNoCutThatARestoreHearsOfLater` check it.
