# An `apply` waited 25 s for its answer

- **Found by:** a test on real shared machines.
- **How it showed:** The change had been saved, and the leader was short of CPU.
- **Cause:** The answer waited for the new plan without a bound.
- **Fix:** After 5 s it has the present pool instead.
- **Test:** `TestASlowPlannerDoesNotHoldUpTheAnswerToAFile`.
