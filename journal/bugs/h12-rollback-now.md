# H12: `rollback --now` released every machine

- **Found by:** an independent test, on real processes.
- **How it showed:** Nothing was answered for a whole boot.
- **Cause:** The weights moved at once, and a version without weight has no allowance, though routers were using it in place of the old one.
- **Fix:** If the old version has no machine, the rollback saves that it is urgent, and the whole weight moves with the first machine. On a full budget the old version is entitled to that one machine.
- **Tests:** `TestAnImmediateRollbackKeepsServingUntilTheOldVersionIsUp`.
- **What failed, or was guessed wrong:** Keeping the machines of whichever version stands in needs a second kind of demand, and doesn't replace those that die meanwhile.
