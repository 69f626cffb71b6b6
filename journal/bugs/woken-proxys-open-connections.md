# New requests waited behind those that came on open connections during a pause

- **Found by:** An independent tester, on real processes.
- **How it showed:** With 3,000 such requests, a new one with a deadline of 20 ms had its outcome after 140 to 280 ms.
- **Cause:** The first turn read every socket that was ready, and the backend then took all of those queries first.
- **Fix:** Each turn reads 12 of the HTTP/1.1 sockets that were ready at the waking, beside all that has come since. The first attempt took 100 to 225 ms, since it counted a connection that was accepted at the waking among them.
- **Cost:** The stale requests are refused a little later.
- **Test:** `TestAfterOurPauseANewRequestIsReadAheadOfThoseThatWaited` and `TestAProxyThatWakesServesNewRequestsAheadOfThoseOnOpenConnections`.
