# A stale name retired a healthy registrar

- **Found by:** an independent tester of the fix that binds a vote to a run.
- **How it showed:** In a rolling restart, the second registrar got the IP address that the first had had, and one name server still gave it for the first. The first exited, and 10 to 17% of 45 s of queries were `unavailable`.
- **Cause:** Any other run that was found at an address replaced the known one for good. The second also found itself under the first's name, and told the first of a rival, so that began its recovery again.
- **Fix:** A run that another address of the lineup leads to replaces none, and a registrar's own run is nobody's rival. Neither adds a voter.
- **Left:** The first can still be retired if the stale name is dialled before the second has been found at its own.
- **Test:** `TestAStaleNameStopsNoHealthyRegistrar`.
