# A cut of 0.15 s lost a whole second of a client's shorter deadlines

**Found by** an independent test, with deadlines of 60 and 300 ms.

**Cause.** A hang-up redialled the side connection during the cut. Its first packet was lost, and the kernel waited a second to send it again. The main connection recovered, so the dispatcher kept its share, and the band's queries waited for the side until they ran out of time.

**Fix.** While the main connection answers, a side that isn't ready after 100 ms and six round trips is dialled again, with twice the patience each time. That is checked on each tick, and when the main connection ends a silence.

That left two such outcomes in one run of eight. A side that had stayed open through the cut can also be slower to recover than the main connection, which would explain them. So a silent side with nothing open is replaced before it gets a query.

**Tests.** `TestASideWhoseDialWasLostIsDialledAgainSoon`, `TestASilentSideIsReplacedBeforeItGetsAQuery`.
