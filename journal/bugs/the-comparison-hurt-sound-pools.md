# The comparison of scores hurt sound pools, and missed some unsound machines

- **Found by:** an independent tester, on real processes, before it was released.
- **Showed as:** One query past FP16's range stopped a sound pool until its workers were restarted. A large query was scored twice on every machine at once. A paused dispatcher cost a third of split queries. Sound named servers lost the name to an odd one. A newcomer with other scores kept the name after one failed call, with few rows or labels, or while its verdict was late.
- **Cause:** A verdict came from one caller's rows, was permanent, and cleared whoever it didn't name. Nothing bounded an example's cost, or remembered who was away.
- **Fix:** [Seven rules](../comparing-scores.md#the-first-design-hurt-sound-pools).
- **Tests:** `doubt_test.go` in `oipbackend`, and `TestMachinesThatDifferOnEveryRowContradictEachOther`.
