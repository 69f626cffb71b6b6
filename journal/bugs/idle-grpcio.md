# An idle grpcio channel has its next query refused

The rules here have since been replaced, and the cases that were open are closed: see [dating-requests.md](../dating-requests.md).

This was the twin, for gRPC, of [httpx's case](q13-idle-curl.md).

**Found by** three independent tests.

**How it shows.** With grpcio 1.62 to 1.67 and 2 s or more between queries, about half get `unavailable`, with no fault. A channel whose queries have no ID is served.

**Cause.** Before 1.68, the C core reads an idle channel every 5 s, and writes a request before it reads. So a ping waits for up to 5 s, and then a request comes ahead of its answer. A proxy that has stood still for as long sends the same bytes at the same times.

**Tests.** `TestKnownIssueAGRPCClientThatSeldomReadsIsServedAfterEachIdleTime`, `TestKnownIssueAGRPCClientThatSeldomReadsIsServedWhenItHasOnlyConnected`, `TestAGRPCClientThatSeldomReadsIsServedAfterEachIdleTimeIfItGivesNoIDs`.

**Tried, and undone.**

1. A call from the C core ended with a parting ping, as a REST answer does. A channel that had only connected, or whose last call had timed out, was still refused.
2. The C core was excused from its first request, until it showed that it reads. A process with two channels was still refused, since a call on one reads both. And a busy channel [got a second prediction](busy-grpcio-held.md).

Any excuse gives a second response to some request that a proxy holds up, and promise 1 comes before availability.

**Not tried.** Such a request is at most about 5.5 s old, so it could be dated and accepted if registrars kept an ID for 11 s, not 8. Pins and the wait after `--fresh` would have to grow too, on every node before any gateway relied on them. It would also accept a request that had waited out a proxy for that long.
