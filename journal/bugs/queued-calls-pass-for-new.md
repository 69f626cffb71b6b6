# Calls that queued behind one held-up direction passed for new

- **Found by:** An independent tester, on real processes.
- **How it showed:** After 130 s in a TCP proxy, 50 of 50 copies got a second prediction.
- **Cause:** The answers to pings came in one burst. Room was judged by what the gateway had freed when it read each, and not by what the client knew when it wrote it.
- **Fix:** Each ping has a checkpoint of the open streams, the traffic and the windows. The client's room is judged from the last one that it has answered.
- **Cost:** A busy client counts as short of room one round trip sooner.
- **Test:** `TestACopyThatQueuesWhileOnlyItsDirectionIsHeldUpGetsNoResponse`.
