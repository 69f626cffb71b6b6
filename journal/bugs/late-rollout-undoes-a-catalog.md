# A late rollout undid a catalog

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** A rollout's catalog had the instance types and the price of the moment. It arrived after `larkspur catalog` had moved the type to others, and the whole pool went back. EC2 billed $3 on a budget of $2.
- **Cause:** Such a catalog can set a price, but wasn't noted as doing so, and so conflicted with none.
- **Fix:** It sets the price of each type for which it names instance types. It also conflicts with a later catalog of its model, since an independent test got past the first fix with one that dropped the type. That first held only for a rollout that named instance types. The next test sent one with only profiles, which took the dropped type's old offer, and billed $3.20 on $2. So it now holds for every rollout with a catalog.
- **Tests:** `TestALateRolloutUndoesNoCatalogOrPrice`, `TestALateRolloutBringsBackNoTypeThatItsModelHasDropped`.
