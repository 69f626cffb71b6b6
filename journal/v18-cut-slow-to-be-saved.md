# V18: a cut waited for the planner before it was saved

- **Found by:** an independent test, on real processes.
- **How it showed:** 16 to 38 s on `bursty-classes`, with no fault.
- **Cause:** A round with an edit, or with new settings of the leader's own, waited for the plan and the rehearsal however long they took.
- **Fix:** After 2 s the round shrinks the pool in proportion, and saves a provisional rating. The plan corrects the mix later.
- **Tests:** `TestACutIsSavedInTimeWhileThePlannerIsSlow`.
- **What failed, or was guessed wrong:** This does nothing for the other half of the row, an election on slow disks.
