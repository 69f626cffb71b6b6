# Another caller's traffic changed the default deadline for good

- **Found by:** an independent test, on real processes.
- **How it showed:** After 10 s of queries with 20 ms, callers that named no deadline lost nearly all of theirs.
- **Cause:** The default came from the measured workload, in which its own queries were then the largest class.
- **Fix:** It comes from the declared workload.
- **Tests:** `TestTheDefaultDeadlineIsTheDeclaredOneWhateverIsMeasured`.
- **What failed, or was guessed wrong:** Nothing.
