# With many models, one change of leader or one cut left no working leader

- **Found by:** an independent tester.
- **How it showed:** With 60 models of 48 types and 3 classes, each new leader was deposed in its first round.
- **Cause:** The round solved a linear program over all types for each type of each model, on Raft's goroutine. A round that couldn't wait for the planner, as for a cut, did that again.
- **Fix:** One type's limit is a sum, and a pool's problem leaves out the types that it lacks. That first turn went from 10 s to 36 ms. With 1,000 models and 32 classes it takes 0.8 s (`BenchmarkANewLeadersFirstTurn`), which is still an election timeout. So the leader also shows life to its followers between pools. Moving the limits to the planner's goroutines would have made a cut wait for them.
- **Test:** `TestANewLeadersFirstTurnRunsNoSolverForEachType` and `TestALeaderThatShowsLifeOutlastsALongTurn`.
- **What is left:** A round still grows with the models. It no longer costs the leadership, but requests wait for it.
