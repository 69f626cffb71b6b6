# H9: a fatal query took down a pool of two, or any pool if it was sent again

**Found by** an independent test.

**Cause.** The first loss of a worker made no suspect, and suspicion ended with the query.

**Fix.** Any loss makes suspects. Dispatchers remember a suspect by a hash of its content, and tell each other; without that, two cells lost 4 of 6 servers, or both of 2. Content that the same version has just scored is allowed one crash, or one dead machine would stop a load that repeats one query.

A second test found that the first fix excused such content for ever, and that one killed worker kept a harmless query from a pool's last server for 30 s. A lost worker now counts for 8 s (`resent_later_test.go`).

CI then found that telling the other cells cost good queries in a pool of three. A cell cleared its suspects and passed them on, and the next cell suspected them anew. The sender's word now stands.

**Tests.** `TestAFatalQueryThatIsSentAgainAndAgainCostsTwoServersAndNeverTheLast`, `TestAFatalQueryThatIsSentToEveryCellCostsNoMore`, `TestAContentThatHasBeenScoredIsNotHeldAgainstLaterQueries`.

**Cost.** When one of two real machines dies, its open queries are lost. Each real query is hashed.

**Coincidences.** A reading of the code found that only the cell which scored a content cleared it. The others kept their counts for an hour, so two unrelated crashes made it a culprit there. They are now told that it was scored. `TestCrashesThatOnlyCoincideWithAContentDoNotAddUpInOtherCells`.

**Left.** Fatal queries that differ in any byte count apart.

With one server left, the culprit's neighbours are lost with it, and no dispatcher can both save them and keep that server. A crash says only that one of the batch's queries was fatal. Whichever is tried first may be that one, and then the last server goes, with every query until one restarts.
Never merging in a pool of two would avoid the choice only for servers with one slot, and would cost up to all that merging gains, at all times. So the neighbours are refused, unless the crashed server is back within their deadline. `TestKnownIssueAFatalQuerysNeighboursAreLostInAPoolOfTwo`.

**Tried.** Two servers of one slot merged nothing while their open queries could go one by one in a third of the deadline. That passes the test, whose pool is idle, and was dropped. The backlog that it allows makes the next merged batch larger:

| queries a second, in virtual time | good queries lost with four fatal ones: as it is, with that | median latency |
| --- | --- | --- |
| 100 | 2, 0 | 16 ms, 17 ms |
| 300 | 9, 17 | 20 ms, 29 ms |
| 1,000 | 29, 59 | 26 ms, 27 ms |
