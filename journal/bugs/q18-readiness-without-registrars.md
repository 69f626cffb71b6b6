# Q18: gateways without registrars turned away what they could have served

**Found by** a reading of the documents, and an independent test of the HAProxy file.

**How it showed.** With the registrars out, no gateway was ready, so a balancer dropped queries without an ID too. With one gateway cut off from them, its streams had every query refused, and HAProxy sent it more.

**Cause.** Readiness needed the registrars even when no other gateway had them. A gateway could reserve IDs only itself. The streams' backend probed only liveness.

**Fix.** A gateway stays ready while no dispatcher reaches the registrars. While others do, it sends queries with IDs through them, by the proxy's code. HAProxy gives no new streams to one that isn't ready.

The same test found that callers who shared a backend connection waited for the slowest reader, so now they share none. And gRPC's own balancing went back to a frozen dispatcher: the manual now asks for keepalive pings. Ejecting sooner or for longer would have ejected healthy ones for a caller's own errors.

**Tests.** `TestGatewaysStayReadyWhileAllLackTheRegistrars`, `TestAGatewayThatLacksTheRegistrarsServesIDsThroughItsPeers`. `test/stock` runs both balancers.
