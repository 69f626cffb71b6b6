# A gRPC request that a proxy held up got a second prediction

The rules here have since been replaced, and the cases that were open are closed: see [dating-requests.md](../dating-requests.md).

**Found by** an independent test.

**How it showed.** grpcio 1.80 sent 100 queries a second through HAProxy in TCP mode, which was paused for 10 s. Each ID that was sent again to another dispatcher got two predictions.

**Cause.** To serve [an idle grpcio before 1.68](idle-grpcio.md), the gateway excused the silence of every C core until it had shown that it reads while it is idle. A busy channel never shows that.

A reading of the code found a twin, which is older. [libcurl's excuse](q13-idle-curl.md) covered gRPC too. An old grpcio that answered a ping during the pause, and then called, had its held request accepted.

**Fix.** A connection on which one of gRPC's libraries calls is excused no silence. It gets no parting pings.

**Tests.** `TestAGRPCClientThatWasNeverIdleIsNotExcusedAPartition`, `TestAGRPCRequestThatIsHeldUpBehindTheAnswerToAPingIsNotAccepted`.

**Choices.** The excuse could go by the library's version, or only to a channel that was idle before the silence. Each leaves the second prediction to an old grpcio that calls during the pause.

**Cost.** grpcio before 1.68 is refused after idling again, if its query has an ID.

**What remains.** REST by HTTP/2 keeps both excuses, so a request of curl or httpx that a proxy holds up counts as new, as by HTTP/1.1: `TestKnownIssueARESTRequestThatAProxyHeldUpIsNotAcceptedByHTTP2`.
