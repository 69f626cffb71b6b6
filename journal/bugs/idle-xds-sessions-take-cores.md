# Idle xDS sessions took 1.5 cores

- **Found by:** An independent tester, on real processes.
- **How it showed:** Beside 750 idle sessions and one that kept changing its target, a caller had 81 to 83% in time.
- **Cause:** Any join or leave had every session work out its shares again, all in one turn.
- **Fix:** A session follows changes of seats and weights once in 2 ms for each seat of its server, so their total is constant. A gateway's health is still passed on at once. A round of the sessions is spread over turns.
- **Cost:** With 1,000 callers, new weights take 2 s to reach them all.
- **Test:** `TestACallerThatKeepsChangingItsTargetGivesIdleSessionsLittleWork`.
