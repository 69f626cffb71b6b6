# H21: `demand max` on a very large budget hung each leader in turn

- **Found by:** an independent test, on real processes.
- **How it showed:** A million machines in one version, and nine elections in 70 s.
- **Cause:** Nothing bounded a pool.
- **Fix:** A pool has at most 60,000 machines, and the planner takes 40,000 as the quota of any type.
- **Tests:** `TestAHugeBudgetPlansABoundedPool`.
