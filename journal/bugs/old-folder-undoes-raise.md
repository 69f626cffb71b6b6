# One old folder brought a cut back at a restore

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** A cut was kept through a restore, and the budget was raised later. At the next restore, one folder was from the time of the cut. The budget fell from $3 to $0.30 again. The default tenant was shut out in the same way.
- **Cause:** The cut's version stays off the history for ever, and only a change since the latest restore outranked it.
- **Fix:** Version numbers rise across restores, so any operator's change with a higher number outranks it.
- **Test:** `TestAnOldFolderBringsBackNoCutOrRevocationThatAnOperatorHasSinceLifted`.
- **What failed, or was guessed wrong:** The version that last changed the budget won't do. It may be a cut that a restore kept, and a witness that comes later may know a deeper one.
