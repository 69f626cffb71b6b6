# A caller that kept our limits full got no answers

**Found by** an independent review. With over 1,024 calls open on one connection for five minutes, every undated query with an ID was `unavailable`.

**Cause.** The rest of its calls wait in its library, for a time that leaves no trace. Only a caller that has room can prove that none waits.

**Fix.** After 20 s without that proof, the connection's limits on streams and windows double every 5 s while it meets them, up to 16 times. The memory for all calls is bounded as before. The cost is that one connection's flood meets less back-pressure.

**Tests.** `TestACallerWithMoreCallsOpenThanStreamsIsServedForGood` and `TestACopyThatRaisedLimitsLetInKeepsItsAge`.
