# A Go client that woke from a long pause ended its first queries itself

**Found by** [a run of 27 minutes](../bounds-of-one-response.md#the-cases-that-had-never-been-played), in which two of three dispatchers were stopped too. The client ended its next 449 queries as `unavailable`. In virtual time it ended all of 450 so, and after a pause of 20 s all as `deadline exceeded`.

**Causes.**

1. The dispatcher that worked had closed the silent client's connection. The frozen ones hadn't, and silence is counted in pings, so they got every query.
2. After 512 s, drift may hide over 250 ms of a suspended host's sleep. No clock then vouched for a query from before its next reading, so the client couldn't reserve those IDs.

**Fix.** A router that has stood still for 10 s dials every dispatcher afresh, and holds its queries for the first that answers. A tester then showed that those which had expired in the pause were still `unavailable`, so they wait too. What drift may hide is added to the query's age: 1.6 s after 27 minutes. That also serves a client after a long partition. A hold still needs a clock that vouches.

**Tests.** `TestAQueryThatExpiredInItsClientsLongPauseGetsAResponse`, `TestAClientThatWakesFromALongPauseIsServedByTheLastDispatcher` and `TestASleepThatDriftHidesInALongGapIsStillBounded`.
