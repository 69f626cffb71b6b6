# U1, U8: a proxy showed neither its own tenant's token nor its callers'

**Found by** an independent test.

**How it showed.** On loopback a tenant's proxy sent as `default`, so its IDs were answered twice and it outlived its token. Tenants behind one proxy shared IDs.

**Cause.** A token is shown only under TLS, which only the Go client turned on for it. A proxy has no list of tenants, and ignored `Authorization`.

**Fix.** A loop that dials with a tenant's token always uses TLS. A proxy opens a router for each token that its callers show, and says `unauthenticated` when the dispatchers refuse it. One that has no configuration yet no longer calls a token wrong.

**Tests.** `TestAProxySendsAsItsCallersTenantOrElseAsItsOwn`.

**Cost.** A connection to each dispatcher for each token. A token's first query waits for those. At first it waited 50 ms for one that was frozen, and was lost, as an independent test found. It now waits only for as many as the proxy's own router has.

The same test found that each wrong token's router redialled for a second, so 200 a second took the proxy. One is now closed as soon as it is refused, and only 16 open at once. `TestWrongTokensLeaveAProxyRoomForGoodOnes`.
