# T5, in a restart: a tenant within its share lost to a flood while machines moved

- **Found by:** an independent test, on real processes.
- **How it showed:** 97.5 to 98.8% in time in the 10 s of a rolling restart, during another tenant's flood.
- **Cause:** A cell's accounts start empty. Until its pool had seen that it was short, the flooder was lent a whole burst, and filled the queue.
- **Fix:** For a second after a cell gets its machines, a tenant that is over its share is lent no burst. In virtual time, six handovers cost the other tenant 0 to 9 queries of 3,800, down from 43 to 55.
- **Tests:** `TestATenantKeepsItsShareWhileMachinesMoveDuringAFlood`.
- **A second cause:** The script still failed in two runs of three on a busy host. The answers were late by 1 to 10 ms whenever a process started, since a flooded small cell packed its batches right up to their deadlines. It now keeps a fifth of the time as a margin while a tenant borrows. `TestASmallCellKeepsAMarginWhileItLends` shows that.
- **What failed, or was guessed wrong:** Moving the machines all at once (T1) left it at 98.8%.
