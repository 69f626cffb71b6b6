# A copy or an answer was held up for longer than its ID was remembered

**Found by** independent testers.

**How it showed.** After one partition of two minutes, 50 of 50 IDs had two predictions. The copies had waited in grpc-go's queue, in an HTTP/1.1 pool, or in curl across a gateway's restart. Or the answer had waited for 240 s in a paused gateway's kernel.

**Cause.** Registrars kept a key for 115 or 235 s. Past that, safety rested on a connection showing the age of each request, and a copy on a new connection shows none.

**Fix.** A key is kept for 30 minutes, however its copy comes. [The design](../half-an-hour-of-ids.md) has the cost.

**Test.** `TestBusyRegistrarsCoverEveryWaitInARow`, `TestACopyThatLooksNewIsADuplicateHoweverItsConnectionBroke`, `TestAProxysIDIsKeptAndThenComesFree`.
