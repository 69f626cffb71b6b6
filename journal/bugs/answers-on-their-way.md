# An ID was let go while its answer was still on its way

**Found by** a reading of the code, and by an independent test, which showed the second and third rows on real processes.

**Cause.** Each hop let go of an ID once it had written the response. To the caller the query was still open, and 8 s later a repeat got a second prediction.

| where the answer waited | fix | test |
| --- | --- | --- |
| In a proxy, for a slow reader | The router has the grant renewed through any dispatcher (`route.Hold`) | `TestAProxyHoldsAnIDWhileItsAnswerWaitsForItsReader` |
| In the socket of a paused Go client or proxy | A response whose hold has run out becomes `unavailable` | `TestAnAnswerThatWaitedForAPausedClientIsNotASecondResponse` |
| On a Go client's slow downlink | A long query's ID is pinned, as below, until the client's pings say that it has read the reply | the same, and `TestAnIDIsNotHeldOnceItsClientHasReadTheReply` |
| In a gateway's kernel, behind a partition | The ID is held until TCP has had the answer acknowledged | `TestAnIDIsHeldUntilTheCallersHostHasItsAnswer` |
| In a gateway or proxy, while the hold lapsed | The answer is dropped, by a reset if need be | `TestAnAnswerWhoseHoldLapsesAsItWaitsIsDropped` |

A client's renewal needs no agreement between clocks: it counts from when the client asked, and only if it is back before the hold's end. Dispatchers of `c2b517d` are sent none.

**Pins.** A second independent test broke the first fix in four ways: a dispatcher that is killed or paused while its kernel still sends, a caller that closes its half, a suspended proxy, and a restart of the registrars.
In each, no one was left to renew. So where two deadlines outlast the ID window, the answer first waits for a renewal that pins the key: the registrars renew it by themselves until two deadlines are up,
or until the answer has arrived. A Go client is told so before the reply, and keeps the answer however long it took, unless it heard nothing for 5 s meanwhile.
A connection that its caller has half closed is kept until the answer is acknowledged.
The tests are `TestAPinnedKeyOutlastsItsHolderUntilThePinEnds`, `TestAPinThatLingersIsMadeAgainAtRegistrarsThatRestart` and `TestAnIDIsHeldForACallerThatHasClosedItsHalf`.

**Two double predictions in one run of 52,000 attempts** were never traced, and the record is gone. Two ways were played on real processes, with dropped packets, and each gave two predictions. One is the fourth row.
In the other, a repeat waits 7 s for its connection to open. It leaves no trace, and counts as sent when it reaches the host. A balancer's retry on a new connection is the same case.

**What failed.**
- The dispatcher first held on only while its own buffer had bytes. A slow link's backlog is all in the kernel.
- The client first doubted a reply only after a silence of 1 s. That lost good answers on a slow link, and missed a lapse on one.
- A third independent test paused a proxy while every dispatcher and registrar was restarted in turn. It woke, and believed a pin that was gone (`TestAPinThatWasLostWhileItsClientWasPausedAllowsNoSecondResponse`).
- Only predictions were pinned at first, and only if that took under 0.4 s. On a slow link the other responses became `unavailable` (`TestEveryResponseOutlastsASlowDownlink`).
- Pinning at the reservation would save a round trip, but a dispatcher's death would then block the retries of queries that it never answered.
- Asking TCP every 50 ms took a system call for each query by HTTP/1.1, and halved goodput in a flood. It is now every 400 ms.
- `TCP_USER_TIMEOUT` of under 3 s would need no bookkeeping, but would end every slow reader's connection. It wasn't built.

**Cost.** A query with a deadline of over 2.5 s takes a second round trip to the registrars, and three of their entries for one. In one run each at 20,000 and 50,000 a second, that took a registrar 4 to 7 times the CPU, and a dispatcher 25 to 30% more. If its writer dies, its ID stays a duplicate for two deadlines and 8 s.
A Go client or proxy that is paused for over 5 s loses the answers that waited for it. A slow reader loses its connection if the registrars are out for 3 to 5 s.

**Left.** A short query had no pin, and nor had a proxy once it had read the reply. [stopped-servers-answers.md](stopped-servers-answers.md) covers both.
