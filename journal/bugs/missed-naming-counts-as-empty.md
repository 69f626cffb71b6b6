# A controller that had missed the cluster's naming counted as a lost disk

- **Found by:** a reading of the code.
- **How it showed:** In virtual time, with one such controller and one empty disk of three, a restart asked for a restore.
- **Cause:** Every log without the name counted as empty.
- **Fix:** One that would get that name, and ends before a named log, counts as behind. It is still never copied.
- **Tests:** `TestAControllerThatMissedTheNamingHasNotLostItsDisk`.
- **What failed, or was guessed wrong, and what is left:** Without the comparison of their ends, a named folder from before a return to the last release would have outvoted two later ones.
