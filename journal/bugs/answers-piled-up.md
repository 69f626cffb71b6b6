# Answers piled up while the registrars stalled

**Found by** an independent tester, on real processes. A model gave 8 MB for a small query, and 500 queries with deadlines of 30 s were open. Two registrars paused for 3 s. The dispatcher took 3 GiB
under a limit of 1.5, or died of a hard cap with all its queries.

**Cause.** A scored query waits in the cell until its ID is won or pinned, while the machines go on scoring. Memory was checked when a query was admitted, when its answer takes none, and again only as the reply was written.

**Fix.** An answer is admitted again as each piece of it comes (`dispatch/room.go`), and counts against its tenant or sender from then on. One that finds no room is dropped, and its query is refused as overloaded.
The bound is half as much again as the one for new queries. With the same bound, a cell that was full of rows would have refused every answer.

Holding the machines back would waste no work, but would let one tenant's large answers stop everyone's batches.

On the way: a hedged query that was rejected for the size of its outputs could read its list of scores after that had been dropped. It now stops at once.

**Cost.** A query may be refused after it has been scored.

**Test.** `TestAnswersThatWaitForStalledRegistrarsAreBounded`.
