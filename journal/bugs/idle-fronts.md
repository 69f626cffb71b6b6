# Idle fronts cost a dispatcher a sixth of its CPU

**Found by** runs at full scale, in turn with `c2b517d`: dispatchers took 17% more CPU at the peak, and a quarter more in `overload`.

**Cause.** Every front of the gateway looked at its [unacknowledged answers](answers-on-their-way.md) 20 times a second, even with none, and with no connection.
A front that wakes takes one of Go's Ps, and then blocks. The runtime's monitor takes that P back, and after each such retake it wakes every 20 µs for a while.
A dispatcher on 32 cores has six fronts. `perf` showed twice the samples in `finish_task_switch`. Go's own profiler doesn't sample that thread, and showed only a 7% rise.

**Fix.** A front sets that timer only while it has such answers. Its HTTP server had a second timer, for timeouts, which now runs only while it has a connection.

**Test.** `TestAFrontWithoutConnectionsSleeps`. With [the fix to refusals](slow-refusals.md), `bench overload` took 4.14 and 4.28 dispatcher cores on a quiet host, and `c2b517d` took 4.25 between them.

**Wrong guesses.** The `Gosched` of a loop that holds every core doesn't apply, since dispatchers have more cores than loops.
Holding each ID costs about 3% of a dispatcher, mostly in cache misses. Promise 1 needs that, and it stays.
