# W10: registrars that restarted with `--fresh` let an ID be answered twice

**Found by** a reading of the code, and confirmed by an independent test. Only a warning guarded against it.

**Cause.** The flag was believed. A registrar has no disk, so it can't tell its first start from a later one.

**Fix.** The flag only permits the short cut, and the controllers supply the proof. A leader that a majority has just confirmed tells a joining dispatcher if the cluster has never had one. No ID can have been granted before that dispatcher's join had waited as long as the leader says, so a registrar that was already listening then has forgotten nothing. The dispatcher works that out from the registrar's uptime, and says so on the same connection. No two clocks are compared.

**Tests.** `TestARegistrarSkipsItsWaitOnlyIfItIsOlderThanTheClustersFirstGrant`, and on real processes `TestFreshSkipsARegistrarsWaitOnlyInANewCluster`.

**Rejected.** Asking the other registrars or the dispatchers whether they remember an earlier run fails when all restart together. A marker file fails in a container, or with an old disk.

**Cost.** A new cluster whose first dispatcher joins before its registrars listen takes no IDs for 6 s. With `--fresh`, `{"voting":true}` comes 0.3 s after that dispatcher joins, or else after the usual 8 s.

**A wrong guess.** The moment of the dial alone was too early a bound: a new leader holds joins for 0.5 s, and registrars that start beside the dispatcher are a little slower to listen.
On four busy cores, 9 of 16 new clusters still had a registrar that listened too late, because it warmed its heap first. It now listens first, and none of 16 did.
