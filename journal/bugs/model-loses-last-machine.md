# A model's last machine was released as not needed

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** It answered nothing for a minute, after a fall in its price and a rise in another model's demand.
- **Cause:** The planner was given an earlier budget, which no longer paid for the machine that was left.
- **Fix:** The earlier budget is used only if it pays for all that is held.
- **Tests:** `TestAModelKeepsItsLastMachineWhileACheaperOneBoots`.
