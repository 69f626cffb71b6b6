# A canary that kept crashing and coming back was never rolled back

- **Found by:** a reading of the code.
- **How it showed:** In virtual time, with machines that were down for 3 s in every 4, it was replaced for ever.
- **Cause:** A machine counted as lost only after 8 s away. The canary's weight fell to 0 while it was down, so no query counted against it either.
- **Fix:** An absence of 2 s counts, unless most machines are unwell and other versions' are among them.
- **Tests:** `TestACanaryWhoseMachinesKeepCrashingAndComingBackIsRolledBack`.
- **What failed, or was guessed wrong, and what is left:** One that dies at boot was rolled back already. The operator's own workers aren't counted, since stopping one looks the same.
