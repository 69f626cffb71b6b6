# R2: a command gave up at once while the controllers restarted

- **Found by:** an independent test, on real processes.
- **How it showed:** It failed after 0.03 s.
- **Cause:** Only a timeout earned patience, and a closed port did not.
- **Fix:** A refused or broken connection counts as silence too.
- **Tests:** `TestACommandWaitsForControllersThatAreRestarting`.
