# U5, U6: a peer with no token took callers' room and memory

**Found by** an independent test.

**How it showed.** 24,000 health watches used up the room for calls, so every gRPC caller was refused. 12,000 unfinished header blocks took a dispatcher to 1.9 GiB.

**Cause.** Probes need no token, and were charged to the room for all calls. What the parsers hold was charged to nothing.

**Fix.** A connection is a stranger until it shows a token. Strangers' calls have a small room of their own, where a new one replaces the oldest, so a probe always gets in. Only 64 connections on a loop may be in the middle of a large header block, or be strangers that have filled their buffers. A stranger that doesn't read is closed, a TLS handshake may take 8 KiB, and strangers make way for new connections first.

The node protocol had the same gap: silent connections could keep all of a listener's places for 5 s at a time, and TLS gathered 256 KiB for each. The oldest handshake now makes way, and one may take 24 KiB.

**Tests.** `TestUnfinishedHandshakesCannotKeepAllThePlaces`, `TestWatchesWithoutATokenShutOutNeitherQueriesNorProbes`, `TestOnlyAFewConnectionsMayGatherLargeHeaderBlocks`, `TestStrangersTakeOneAnothersPlaces`.

**Choices.** A low limit on strangers' connections would be simpler, but every caller is one until its first request, and a pool opens thousands at once. So 12,000 idle strangers still take about 250 MiB.
