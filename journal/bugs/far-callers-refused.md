# A distant gRPC caller's round trip was taken for a partition

**Found by** an independent test. The released build didn't have it.

**How it showed.** On a clean path with a round trip of 0.35 s, 15 of 160 queries got `unavailable`.

**Cause.** A ping that TCP hadn't acknowledged for 0.3 s counted as a partition, even if it was only on its way.

**Fix.** The 0.3 s count from the end of the connection's quickest round trip. The same run then had 160 of 160.

**Test.** `TestAPingThatIsOnlyOnItsWayShowsNoPartition`. It checks the rule, since a real delay under TCP needs a privileged device.
