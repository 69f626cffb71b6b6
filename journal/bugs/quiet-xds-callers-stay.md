# Quiet xDS callers never left their frozen xDS server

- **Found by:** An independent tester, on real processes.
- **How it showed:** Callers that made one call at a time kept timing out on it for the whole fault.
- **Cause:** An ejection needed two failures in one round of 350 ms.
- **Fix:** One is enough, if the round has no success there. A gateway says that it is erring after a single failure on a quiet connection, so heartbeats undo an ejection for a refusal.
- **Cost:** At first, quiet callers [left sound gateways after cancelling calls](quiet-xds-callers-leave-their-zone.md).
- **Test:** `TestACallerThatMakesOneCallAtATimeLeavesItsFrozenXDSServer`.
