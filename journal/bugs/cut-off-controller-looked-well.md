# A controller that was cut off stayed ready, and raised no alert

- **Found by:** an independent tester, on real processes.
- **How it showed:** A rolling restart by the manual then left no leader, and a cut was refused.
- **Cause:** Its readiness and `controller_recovering` were settled once, at its start.
- **Fix:** Both also need a leader that it hears from. So every controller is unready for the length of an election.
- **Test:** `TestAControllerThatHearsNoLeaderIsNotReady`.
