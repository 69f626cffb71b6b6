# An upgraded cluster's first file brought back what commands had removed

- **Found by:** an independent tester, on real processes.
- **How it showed:** The founding file brought back a retired model, or a dropped type at its old price. The mock of EC2 then billed $1.40 on a budget of $1.
- **Cause:** With no last file, what neither it nor the cluster had passed for unchanged.
- **Fix:** A first file changes nothing without `--overwrite`, as the manual says. It costs nothing.
- **Test:** `TestTheFirstFileOfAnUpgradedClusterBringsBackNoDroppedType`.
