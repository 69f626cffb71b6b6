# A query that waited for a restarted dispatcher was refused

**Found by** random fault schedules in the simulator: 48, 52, 970645 and 970688. A client ended a few queries with "no dispatcher can be reached", during a graceful restart or just after a kill.

**Cause.** A dispatcher that has restarted can't show that its client hasn't slept, so it took no query from before its first answer. Every query that the client had held for it was one.

**Fix.** With its first answer to a ping, and once a second, a dispatcher gives the registrars' uptimes. If most have run on with the client's clock, a dispatcher that is new or has restarted vouches for all that time.

**Tests.** `TestAQueryFromBeforeARestartGoesThereThoughNoOtherDispatcherIsLeft`, `TestANewPeerVouchesForThePastOnlyIfMostOtherClocksRanOn`.

**What failed.** The first fix let another dispatcher's clock be the witness. That took a further round trip, and in schedule 48 no other was alive.
