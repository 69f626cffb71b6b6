# T13: outcomes come after two deadlines on a starved host

**Found by** the audit. It is still open.

**How it shows.** A client whose host stalls sends a query, or ends it, late. `bench peak --scale 0.4 --duration 12s` on four cores ended 2 of 1.4 million queries after two deadlines, and its load generator fell behind. The audit's `dispatcher-alone` had 22 such outcomes on a host with a load of about 48, and none on a quiet one. With seed 470224 and idle cores, `bench-two-deadlines`, `proxy` and `stutter-lasts` had no violation.

**Cause.** The client gives up at 1.8 deadlines, so a stall of its own of over 0.2 deadlines at that moment makes the outcome late. That is 5 ms of 25.

**Why it wasn't moved.** A dispatcher may refuse as late as 1.125 deadlines, and that refusal must survive a stall of half a deadline, or the client ends queries with no allowed cause. That leaves 0.375 deadlines at the very most, so an earlier give-up trades one broken clause for the other. Refusing sooner at short deadlines would make room, at a cost in answers. That is untried.

Giving up sooner only on a dispatcher that has been silent for half a deadline would have an allowed cause. But that one may wake and write its response until 1.7 deadlines, which would be a second one on the wire.

No choice removes it. A query can't be given up before its deadline, so a stall of one deadline, at that moment, makes any client late.

**A proxy that wakes from a pause** ends new requests late: for 0.7 s after a pause of 3 s at 3,000 queries a second, on a busy host. Its stale requests are already refused undecoded, but new ones wait behind them. That is [fixed](woken-proxys-listen-queue.md) for the listen queue, and [for open connections](woken-proxys-open-connections.md).

Two causes of outcomes from the client with no allowed cause are gone: see `q11-short-ends-long.md` and `side-connection-stays-down.md`.

**Test.** `TestKnownIssueAShortStallOfAClientMakesItsOwnOutcomeLate`, which is expected to fail.
