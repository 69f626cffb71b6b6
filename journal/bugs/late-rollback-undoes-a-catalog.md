# A late rollback brought back a type that a catalog had dropped

- **Found by:** an independent test, on real processes.
- **How it showed:** A rollback arrived after a later `larkspur catalog` had dropped a type whose price had risen. The model went back to that type, and EC2 billed $3 on a budget of $2.
- **Cause:** A catalog drops a type only from the version that serves, and a rollback conflicted with no catalog.
- **Fix:** It conflicts with a later catalog of its model, as a [rollout with a catalog](late-rollout-undoes-a-catalog.md) does. So does a rollout without one, since its version may still be listed.
- **Test:** `TestALateRollbackBringsBackNoTypeThatItsModelHasDropped`.
- **Left:** A rollback that is sent after the catalog uses the old version's own types, at the prices that were saved for them. That is by reading.
