# Q8: the Go client took a slow but steady link for a dead one

**Found by** an independent test: one query of 16 MB at 50 Mbit/s. The client hung up after 1.6 s, and ended its other queries too.

**Cause.** Pings waited behind the large frame, and only whole frames counted as signs of life. With an ID of its own, the query would also have been too old on arrival. Workers had the same fault with large batches.

**Fix.** Part of a frame is a sign of life (`node.Receiver`), and its receiver says so to the sender every 25 ms. A large query with a long deadline goes on a connection of its own band, so it holds up no small one. If its ID isn't won in 0.4 s, the client reserves it over the main connection, and the dispatcher holds it until the query arrives. A worker that is leaving waits for as long as its last results move.

**Tests.** `TestASlowUploadKeepsItsConnectionAndItsID`, `TestABatchThatTakesSecondsToArriveIsSilenceToNeitherEnd`.

**The first fix was incomplete.** An independent test sent 200 queries of 200 KB, each too small to count as large, and two thirds were too old on arrival. A query is now bulk by the bytes that are open ahead of it too. Only its own dispatcher is asked while that answers, since a win through another holds nothing. `TestABacklogOnASlowLinkKeepsItsIDs` shows it.
