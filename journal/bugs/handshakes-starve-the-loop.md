# The Go client ended queries as a dispatcher's cut from its workers healed

**Found by** `bench faults` at full scale, which broke `1.local-outcome` in three runs of three, for 114 to 420 queries.

**How it was traced.** The simulator showed nothing, since it has no handshakes. Two real dispatchers with 350 machines each, and a log of slow turns, did: at the heal, 1,166 handshakes were waiting, and the loop lost 119 ms in three turns.

**Cause.** Each worker that prefers the cut dispatcher keeps asking it, and those handshakes all go on at once when the cut heals. They run on goroutines of their own. A dispatcher for Go clients has one core, and the runtime serves every ready goroutine before the loop's next turn.
The listen queue of a dispatcher that wakes from a pause, and the workers of one that has died, come in the same way.

**Fix.** A handshake computes only while it holds a pass, of which a loop has one for every two cores. After 1 to 4 ms a pass comes back by way of the loop, so that has a turn in between. The same heal then cost the loop 11 ms, in two runs of two.

**Test.** `TestHandshakesThatWakeTogetherLeaveTheLoopItsTurns`. Without the fix, all of its 500 handshakes end between two turns.

**Choice.** A plain semaphore isn't enough. The runtime runs the goroutine that it wakes next, and polls the network only when none is ready, or every 10 ms.

**Cost.** Handshakes get at most about half of a busy process's CPU, so a burst of them takes up to twice as long.

**Not the whole cause.** `bench faults` still failed in one run of three, because [every other cell opened its relay](every-cell-dials-every-other.md) at the heal.
