# After a stall, a fatal query took the last server, or good queries

**Open.** There are two causes.

**Found by** the tests of fatal queries, when they still ran in real time, on starved hosts. Those runs kept no logs of the nodes. So the causes below give the same errors and counts in virtual time, but others aren't ruled out.

## Both of two servers

**Cause.** When a worker's connection ends, the queries of its open batches become suspects, and the dispatcher forgets the batches. The worker may still run them. If it attaches again before it knows that its server is down, it counts as a sound machine that runs no suspect. `sendSuspects` then sees two machines, and sends the query to the other one.

| stall, in a cell of two with a deadline of 2 s, under a query that has 5 s | servers lost |
| --- | --- |
| The worker's, of 2.2 to 4 s, before it reads the batch. It is dropped, wakes, calls its server and attaches again | 2, even if the server dies at once. The caller gets the `model error` that the starved run got |
| The same, of 1.6 s or less | 1 |
| The dispatcher's, of 1.6 s, while the server dies slowly. The worker gives it up after 1.4 s, and attaches again | 2 |
| The same, of 1.1 s, or of 2.2 to 4 s | 1 |
| Either one's, if the server is down before the stall ends | 1 |

**A wrong guess** was a hedge. `mayHedge` and `mayCopy` allow none in a pool of two.

**What would fix it.** A machine that was lost under a suspect shouldn't count as that suspect's survivor. A worker may attach to another cell, so a whole fix needs the cells to know which machine that was. [A patch](../fatal-query-after-a-stall.patch) does it within one cell. It passes 180 cases of stalls, of which 30 fail without it, but the whole suite has not been run with it.

**Test.** `TestKnownIssueAFatalQuerySparesTheLastServerThoughItsWorkerAttachesAgain`.

## Good queries of its batch

**Cause.** `groupSize` puts suspects together if the predicted time of a batch leaves too few rounds to try each alone, and the culprit's group is lost with it. The prediction is that of the version's first machine, and a slow spell raises it. After 18 queries that took 400 ms each, six servers that are back at 5 ms lose good queries that had 2 s. With groups forced to one query, none is lost.

**What stands in the way.** On servers that are still slow, groups save most of the batch from its deadline. The first suspects' results would have to tell the two cases apart.

**Test.** `TestKnownIssueTheQueriesInACallWithAFatalOneAreAnsweredAfterASlowSpell`.
