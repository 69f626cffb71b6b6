# Tests of real processes on a starved host

This was undone: see [the witness of stalls](stall-witness.md).

**Problem.** CI's `e2e` step failed on a host whose hypervisor withheld 30 to 47% of the CPU. Three benches had medians of 63 to 100 ms against a bound of 60, and `stock` had refusals after a fault's end.

Every run below had 6 cores, shared with one or two other steps. The hypervisor withheld 50 to 65% of them. A program at real-time priority took 15 to 40% of the rest in bursts, and all cores at once for up to 0.4 or 1 s, about every 3 s.

## What a stall may rightly do

My first guess was that a long deadline makes a query safe. It doesn't, since these waits don't grow with the deadline:

| wait | length | what a caller sees |
| --- | --- | --- |
| a dispatcher's for the registrars | 400 ms | `unavailable`, for a query with an ID. In a run with no faults and 5 s deadlines, up to 306 of 13,304 |
| the Go client's for a dispatcher | 30 pings, or 1.5 s | It hangs up, and ends the open queries. That is the likely cause of one query that a calm bench with 10 s deadlines lost |
| a dispatcher's for a machine | 2 s | `overloaded`, if it was the only one |
| HAProxy's for a probe | 200 ms, twice | 503 |

All are by design, so the product didn't change.

## Options

| option | verdict |
| --- | --- |
| Deadlines of 5 or 10 s, and every clause | Failed. Several benches still broke `2.queries` by their unavailable queries. In the flood of one model, the generator fell 5.8 s behind |
| Deadlines of 5 s, and all but promise 2 | Failed twice, by `1.answered` and `1.local-outcome` |
| **Every clause in the simulator. On real processes, the clauses that no clock decides, and counts** | Chosen. See `playTwice` and `keptOrder` in `e2e` |
| A higher bound on the median | Rejected: it still judges the host. The quickest of a run's predictions shows a steady delay too |
| Playing a test again after a measured stall | Removed from `e2e`. Only the test's own stalls can be measured, and on such a host every play has one |

What real processes no longer show in CI is a delay or a loss of a few percent that the simulator lacks. That takes a benchmark on a quiet host. HAProxy's and grpcio's own pace has no twin in virtual time: their tests now show that every call ends, and that the caller leaves a dispatcher that is still frozen.

## Other causes

**Planning.** Four benches didn't end within two minutes, and had printed nothing. The command and each controller search for the first pool, which took 9.2 CPU-seconds each for the calm scenario. With the same pool fixed it takes 2.3.

**Sleeps before a fault.** A bench prints its first version before it copies the disks. A fault that came a second later fell before time 0, and wasn't counted. Those tests now wait for the first report of progress.

**Order that hung on another process.** The tests of a woken proxy raced a new query's round trip against 3,000 refusals. Now the proxy has one thread, and all requests are malformed, so it answers each as it reads it. In 40 trials at most 94 came first, and without either fix all 3,000 do. With only the new request malformed, one test passed without its fix.

**Profiles.** A starved profile of the LightGBM example had a `noise_cv` of 0.66. At 250 ms it needed five machines and a long search, and the guide's last `apply --wait` was once seen not to return. The examples check answers, so they plan for 5 s.
