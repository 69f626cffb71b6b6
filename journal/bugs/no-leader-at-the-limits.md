# At the documented limits together, no leader lasted

- **Found by:** the first run of real processes with 1,000 models, 48 types, 32 classes and 15 days of learnt load, on four cores.
- **How it showed:** There were 19 terms in two minutes, and no machine was rented. Once that was fixed, a restore took 138 s.
- **Cause:** Each estimate of a pool solved a programme over all types and deadlines, though the pool had one type. Those of one turn held Raft's goroutine for 5 s. The planner's jobs also starved that goroutine. And the learnt load was 224 MB of JSON, which a start reads several times.
- **Fix:** A large programme first fixes the variables that can't rise. A pool with no money isn't planned. Jobs get half of the cores. A snapshot has the loads as base64.
- **What failed:** Skipping the zeros in a pivot gained nothing. Narrowing only programmes of over 1,000 variables left 40 s of pivots in a 40 s run, and from 400 all planning took 3.5 s.
- **Now:** The founding takes 10 s, a restart 11 to 12 s, a cut 0.5 s, a backup 9 s, and a restore 29 to 38 s. A controller peaks at 2.8 GB. These are from one run, on a budget for 12 machines. With shared machines, in a run before the last three fixes, a cut took 2.4 s and a restore 5 s.
- **Test:** `TestControllersAtEveryLimitRestartCutAndRestore`, which is played by hand, `TestVariablesThatCannotRiseCostNoPivots` and `TestASnapshotHoldsEachLearntLoadExactlyInUnderSixBytes`.
