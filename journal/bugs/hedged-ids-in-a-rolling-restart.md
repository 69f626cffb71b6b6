# Hedged IDs got no response in a rolling restart

**Found by** an independent tester, on real processes, who also found the cause. Of two copies that were sent at once, one got `duplicate ID` and the other `unavailable`, for 4.5% of IDs in the worst 10 s.

**Cause.** A registrar whose votes didn't count yet counted towards the rival's majority. So the attempt that should have gone on gave up, and the rival couldn't win.

**Fix.** Only votes that count make a rival's majority. The tester's script then lost 0 of 7,219.

**Tests.** `TestOneOfTwoHedgedCopiesWinsWhileARegistrarRestarts`.
