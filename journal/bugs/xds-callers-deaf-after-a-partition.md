# xDS callers heard nothing more after a long partition had healed

- **Found by:** An independent tester, on real processes.
- **How it showed:** After a cut of 45 s, a graceful replacement of the dispatchers failed all of their calls.
- **Cause:** Discovery needs no token, so its connection was closed after 40 s of silence, as a stranger's is. The close was lost in the partition, and a library writes there only when it is written to.
- **Fix:** A connection that has had an xDS session is kept like a tenant's. A caller that hasn't acknowledged a heartbeat for 10 s gets no updates until it does, so they can't fill its socket.
- **Cost:** A dead caller's session keeps its seat until its host resets it, its place is needed, or a day has passed.
- **Test:** `TestAStrangerThatOnlyListensOutlastsAPartition`.
