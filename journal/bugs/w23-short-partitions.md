# W23: requests were accepted after a partition of under 2 s, and stale predictions were sent

The rules here have since been replaced, and the cases that were open are closed: see [dating-requests.md](../dating-requests.md).

**Found by** a reading of the promises.

**How it showed.** A request that waited up to 1.9 s behind a partition was accepted. A gateway that woke from a pause sent predictions many deadlines late.

**Cause.** Connections were probed only after 1 s of silence, and one lost probe was allowed. Nothing looked at the time as an answer left.

**Fix.** HTTP/2 is pinged after 0.2 s, and a ping that the client's host lacks for 0.3 s counts as a partition. One lost TCP keep-alive counts on either protocol. As an answer is written, a prediction past two deadlines becomes `deadline exceeded`, and any response whose hold on its ID has lapsed becomes `unavailable`. A dispatcher's gateway holds the ID until the answer has left, however slowly it is read.

**Tests.** `TestAGRPCRequestThatWaitedOutAShortPartitionIsNotAccepted`, `TestAPredictionThatWaitedOutAPauseIsNotSent`, `TestAnIDIsHeldWhileItsQueryIsOpen`, `TestAnIDIsHeldWhileItsAnswerWaitsForItsReader`.

**What failed.** At first a late answer counted too, from a client that usually answers at once. An independent test found that this refused every query of a Node.js caller that computes for 0.7 s between them. Such a wait now only adds to the request's age. `TestAClientThatIsBusyForAMomentIsServed`.

**Still open.** A partition that falls between two probes leaves no trace at the receiver: a segment that is sent again looks like a first one. That is up to 1.3 s on HTTP/1.1, where Linux probes at most once a second, and about 0.7 s on HTTP/2. `TestKnownIssueARESTRequestIsNotAcceptedAfterAShortPartition`.

No fix is possible for HTTP/1.1 behind a proxy, which is that test's case. The proxy's kernel answers every probe, and the gateway's host gets the very packets that a client would send after idling for as long. Whatever refuses the one refuses the other. Without a proxy, these were weighed:

| idea | why not |
| --- | --- |
| TCP timestamps | a segment that is sent again gets a new one |
| `TCP_INFO` | it counts the receiver's own losses, and packets out of order. A lone lost request is neither |
| more probes | the kernel's timer allows one a second, and a Linux peer answers two at most |
| gaps in IPv4's packet numbers | not in IPv6 or from every system, and a socket isn't told them |
| closing idle connections within 0.3 s | a close races with the next request, so queries would be lost with no fault |

**Cost.** An idle HTTP/2 connection is pinged about four times a second, not once.
