# An idle grpcio channel had every other query refused

**Found by** an independent test. It is the twin, for gRPC, of [httpx's case](q13-idle-curl.md).

**How it showed.** With grpcio 1.62 to 1.67 and 2.5 s or more between queries, half got `unavailable`, with no fault.

**Cause.** The gateway took all gRPC libraries to read while they are idle. Before 1.68, the C core reads an idle channel every 5 s, and writes a request before it reads.

**Fix.** A call from the C core ends with a parting ping, as a REST answer does. Answers that come over a second late don't count as reading, or three of those polls would pass for it.

A second independent test found it still refused if it had only connected, or its last call had timed out, since no parting ping had gone. So the C core is now excused from its first request, until it shows that it reads.

**Tests.** `TestAGRPCClientThatSeldomReadsIsServedWhenItHasOnlyConnected`, `TestAGRPCClientThatSeldomReadsIsServedAfterEachIdleTime`, `TestAGRPCClientThatReadsWhileIdleIsNotExcusedAPartition`.

**Choices.** Every library could be asked. But a partition that a proxy hides, and that begins between the first answer and the third, looks like a client that doesn't read. So the gateway goes by `user-agent`.

**Cost.** Such a client's request, if a proxy holds it up, counts as sent when it reaches the host. A later C core has that until it has once been idle for two round trips after a call, or for half a second.
