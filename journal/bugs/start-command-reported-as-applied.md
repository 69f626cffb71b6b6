# A new `start` command was reported as applied, and the old one ran

- **Found by:** an independent tester who followed the manual, on real processes.
- **How it showed:** A file changed `start` and named a new version. `apply --wait` and `diff` exited with 0, and the version gave the old command's scores.
- **Cause:** Machines read their own catalog, and nothing compared that with the controllers'.
- **Fix:** The leader compares the hash in each copy's digest with the catalog's command. `apply` says `record` for the key, and `pending` while a machine runs another. `apply --wait` then fails, and `diff` exits with 6. Shared machines get no new version meanwhile.
- **What is left:** A machine that isn't shared shows its command only once it has booted. If its cloud has the old one, the new version runs under that, and `apply --wait` fails only after the rollout.
- **A mistake:** The refusal first advised restarting the workers. A second tester did so, and 266 of 437 queries were refused, since those workers turn the serving version away. It now gives the steps that keep serving. Copies aren't placed by command, so no rollout leads from one command to another that changes scores.
- **Cost:** The controllers' catalog must have the command that shared machines run, or theirs must be accepted.
- **Tests:** `TestAStartCommandIsPendingUntilTheMachinesRunIt`, `TestDiffDoesNotAgreeWhileAStartCommandIsPending`.
