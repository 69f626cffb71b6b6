# An ID was let go while its answer was still on its way

**Found by** a reading of the code, and by an independent test, which showed the second and third rows on real processes.

**Cause.** Each hop let go of an ID once it had written the response. To the caller the query was still open, and 8 s later a repeat got a second prediction.

| where the answer waited | fix | test |
| --- | --- | --- |
| In a proxy, for a slow reader | The router has the grant renewed through any dispatcher (`route.Hold`) | `TestAProxyHoldsAnIDWhileItsAnswerWaitsForItsReader` |
| In the socket of a paused Go client or proxy | After a silence, a response whose hold has run out becomes `unavailable` | `TestAnAnswerThatWaitedForAPausedClientIsNotASecondResponse` |
| On a Go client's slow downlink | Pings say how far the client has read, and the dispatcher holds a long query's ID until then | the same, and `TestAnIDIsNotHeldOnceItsClientHasReadTheReply` |
| In a gateway's kernel, behind a partition | The ID is held until TCP has had the answer acknowledged | `TestAnIDIsHeldUntilTheCallersHostHasItsAnswer` |
| In a gateway or proxy, while the hold lapsed | The answer is dropped, by a reset if need be | `TestAnAnswerWhoseHoldLapsesAsItWaitsIsDropped` |

A client's renewal needs no agreement between clocks: it counts from when the client asked, and only if it is back before the hold's end. Dispatchers of `c2b517d` are sent none.

**Two double predictions in one run of 52,000 attempts** were never traced, and the record is gone. Two ways were played on real processes, with dropped packets, and each gave two predictions. One is the fourth row.
In the other, a repeat waits 7 s for its connection to open. It leaves no trace, and counts as sent when it reaches the host. A balancer's retry on a new connection is the same case.

**What failed.**
- The dispatcher first held on only while its own buffer had bytes. A slow link's backlog is all in the kernel.
- Asking TCP every 50 ms took a system call for each query by HTTP/1.1, and halved goodput in a flood. It is now every 400 ms.
- `TCP_USER_TIMEOUT` of under 3 s would need no bookkeeping, but would end every slow reader's connection. It wasn't built.

**Cost.** A client that is paused for over 3 to 5 s loses the answers that waited for it. A slow reader loses its connection if the registrars are out for as long.

**Left.** What a kernel has been given can't be recalled while its process is paused. Nor does a dispatcher recall a reply from a slow downlink if its hold lapses there, which takes an outage of the registrars too.
