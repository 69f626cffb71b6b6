# W8: a repeat that waited unseen was dated as new

The rules here have since been replaced, and the cases that were open are closed: see [dating-requests.md](../dating-requests.md).

**Found by** independent tests.

**How it showed.** An ID got two predictions when its repeat waited on a full gRPC stream, behind a pipelined answer or in the socket of a starved gateway, or took 9 s to arrive. After the first fix, it still did when the repeat waited with the end of a TLS handshake, on a congested uplink, or on a path that drops only large packets.

**Cause.** A request was dated by the kernel's stamp on the latest bytes of its connection, and a stamp over 1 s old was ignored. Only a silence counted as a wait before that.

**Fix.** A request has two times. Its deadline runs from its last byte. Its ID is judged by the earliest that it can have been sent:
- The loop knows when each socket was last empty, or counts the bytes in one that never is. That bounds the first byte of a request, a frame or a TLS record, on the monotonic clock.
- Nothing waits unread. A full stream takes what is under way, and holds its window only between messages. A socket is read while its answer leaves.
- To that age are added the silence before the request, a slow handshake, and how long pings have waited behind other requests.
- An idle connection gets a socket filter that drops keep-alive answers numbered past missing bytes, so a path that loses only large packets looks cut.

**Tests.** `TestARequestIsAsOldAsItsFirstByte`, `TestQueriesThatReachAFullStreamDoNotWaitUnseen`, `TestASlowBodyIsAnsweredUnlessItsIDHasBeen`, `TestARequestIsAsOldAsTheQueueOfACongestedConnection`, `TestARequestMayHaveWaitedWithTheEndOfItsHandshake`, `TestOnlyAnAcknowledgementFromPastMissingBytesIsScreenedOut`. The last runs the filter on made-up segments, since a test can't lose packets by size without root.

**Choices.**
- The kernel's stamps are no lower bound: it gives merged segments the newer one.
- Dating by the first byte alone would refuse every upload of over 3 s. Reserving the ID early would spend it on a body that breaks off. So the ID is only checked while the body arrives.
- Closing idle connections after 2 s would need no filter, but clients would meet closed connections all the time.

**What failed.** Pings were excused whenever the client's host acknowledged more bytes. On a congested uplink those acknowledgements trickle in too, so the queue stayed hidden. Only a ping that is itself still undelivered is excused.

A later independent test found four more faults in this work:
- Each backend had to take the unseen wait off a query's time itself, and the proxy's didn't. The forwarder now does. `TestEveryBackendIsToldOfTheSilenceBeforeARequest`.
- An answered keep-alive was taken to show that no request waits. Only one that has passed the filter does, so the filter is now set up before the first. `TestOnlyAKeepAliveThatWasScreenedVouchesForAConnection`.
- Without TLS, a request can wait with the last packet of TCP's handshake. Our half's retransmissions now count. Only that test's script shows it, since it needs root.
- A caller that read a large answer late was taken to be cut off, since TCP probes a closed window ever more seldom. `TestACallerThatReadsItsAnswerLateIsServedAgain`. That test then failed once in 100 runs: Linux leaves one early probe unanswered, and the next goes out just as the gateway looks. So it takes three.
