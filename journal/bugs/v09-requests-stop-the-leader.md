# V9: any request, even a dry run, stopped the leader's own work

- **Found by:** an independent test, on real processes.
- **How it showed:** A cut took 26 to 40 s, and a dead pool kept its rating for 30 s.
- **Cause:** Requests always took the next round, and a round waited for the planner without limit.
- **Fix:** Dry runs are planned on a copy of the leader, beside the rounds. Edits take turns with the leader's own rounds, and no round waits for the planner for over about 2 s. Evicted machines are released outside the rounds. A small change no longer waits for a place behind two large ones.
- **Tests:** `TestTheLeaderDoesItsOwnWorkUnderAStreamOfRequests`, `TestACutIsCarriedOutWhileThePlannerHoldsARoundUp`.
- **What failed, or was guessed wrong:** Planning each edit as a dry run first, to warm the planner, would have let a slow edit hold up the cut behind it. So an edit is saved first, and its plan follows.
