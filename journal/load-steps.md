# Small gRPC queries on a full host, and the first 200 ms of a load

**The problem.** `bench peak --scale 0.5 --protocol grpc` had 81% in time on a quiet 32-core host, with 27 cores busy, and we didn't know why. `bench fast` broke promise 2 at 40,000 a second.

The figures are from 32-core AMD EPYC virtual machines with no other work. A query's CPU there grows as the host fills, and differs by a tenth between hosts and between minutes. Each comparison is one pair of runs on one host, so only large steps are sure.

## Less CPU

| change | whose gain | cores before | after |
| --- | --- | --- | --- |
| Fronts get a second thread only after four busy reviews in a row, and give it up under 60% | the product's | dispatchers 7.5 | 6.3 to 6.8 |
| A busy generator sends its calls every 2 ms, not every 0.5. The wait counts against their deadlines | the callers' | callers 14.9; dispatchers 7.9 | 14.1; 7.4 |
| Calls that are made together share a write: 0.22 writes a query, not 0.72 | the callers' | callers 14.0 | 12.3 to 12.9 |
| A call's memory is reused, and its goroutine is the one that finished last | the callers' | callers 12.6 | 12.3, 12.7 |

The last row is within the noise, so only the reuse was kept. The callers are still grpc-go with its own xDS and the generated messages, and make one unary call with a deadline for each query.

**grpc-go writes each call of over 1,000 bytes by itself.** Its writer runs as soon as one call wakes it, so a longer turn alone left 0.72 writes a query. The lab's dialer now returns a connection that lets the ready goroutines run before it writes. Any user can do the same (`lab/stock/gather.go`).

The burst after each short stall had given the fronts another thread, so they had two to four where one was enough. The second row also took the share in time from 81 to 95%, which is far more than its CPU explains. The host was at a cliff.

## The margin

The gateway already timed each connection, by pings that pass through the caller's process. It allowed once for their spread, where the Go client allows twice. It now does too: the median margin rose from 8.6 to 10.7 ms, and the median latency fell by 1 ms.
A new connection's first pings now come 3, 6 and 9 ms apart, and so on up to 100. Its margin had stayed at 6 to 8 ms for a quarter of a second. Neither change's own gain in time could be told from the noise.

Planning for 10 or 12 ms of delay, and not 6, halved the refusals while the host was full. Afterwards it made no clear difference, so the plan is unchanged.

## The first second

With the above, later seconds lost 0 to 1%, and **the first lost 7% or more.** `fast` lost a tenth of its first second, and nothing after it.

**We first blamed cold pages,** and found two sources. A stock generator warmed its heap twice, which freed the first ballast's cold pages for use: 4,200 faults. A very fast simulated machine warmed none: 8,000. Both are mended, and neither changed the first second.

Then we traced one dispatcher in steps of 20 ms. Its cell should have had 500 queries in each, and had 434, 407, 260, 328, 558, 404, 91, 72, 161 and 448.
Gateways [level the cells](stock-path.md#the-second-hop) by each other's intakes. Those were averages over 400 ms, and were heard up to 150 ms late. So after a step each gateway passed most of its queries on, and all sent them to the cell that had reported last.

**The invariant: a gateway steers by the others' reports only the overflow that those reports have allowed for.** Its average starts again at a step. For three reviews it keeps the old fair rates, and spreads the rise by weight. That costs 50 bytes for each model version, and no time for a query.

| | lost in the first second |
| --- | --- |
| before | 7 to 59% in 19 runs, with a median of 11 |
| the rise is spread by weight, and the early pings | 0.3, 0.5, 0.7, 0.8, 4.0 and 9.6% |

In the second row five queries of six still took a second hop for 200 ms, which filled the loops. So a step that the cell can nearly carry now stays at home. That has a price: if only one gateway's load has stepped, its cell takes up to its whole capacity for 150 ms, beside what it had from others.

## A very fast machine

Its trips took 16 to 60 ms from the second step of the trace on. A worker asked for its [strands](transport.md#one-very-fast-machine) only once it was busy, and the offer then waited behind the batches on the one full socket.

| strands open | lost in the first second |
| --- | --- |
| after 32 MiB in 100 ms | 7.0, 8.0, 10.0, 10.3, 10.3 and 10.3% |
| after 4 MB | 9.0% |
| **as the worker attaches** | 0.5, 1.9, 2.7 and 8.2% |

So a dispatcher offers them unasked, if the catalog says that the machine scores over 1 GB a second. That costs three idle sockets for each such machine.
Once it had started, the cluster held 50,000 a second at 99.5%. So a byte of the Go client's in the clear is planned at 0.75 ns, not 1.

## The Go client's `peak`

A dispatcher took 4% more than 0.4.0's, and no function had over 1% of that. Three changes aim at 3% of the profile. The prefetch of a batch's queries had waited for each one's first line (1.0%). A verdict found its query cold (1.9%). Two readings of the clock for each query were needless (0.4%).
They weren't timed apart. Turns of 1.7 ms in place of 1.2 gained nothing: 3.66 cores against 3.52.

## What it came to

These are at `c5e997b8`.

| `larkspur bench` | seeds | in time | promises | cores withheld | dispatchers' cores |
| --- | --- | --- | --- | --- | --- |
| `peak --scale 0.5 --protocol grpc --duration 10s` | 12, 13 | 99.19, 99.65% | 2 broken; kept | 0.02, 0.19 | 5.8, 5.9 |
| the same on starved hosts, the first for 20 s | 11, 14 | 72, 42% | 1 and 2 broken | 1.4, 3.3 | 7.2, 7.2 |
| the same by 0.4.0, for 6 s | 11 | 86.9% | 1 and 2 broken | 0.44 | 7.7 |
| `peak --scale 0.4 --protocol grpc --duration 10s` | 14 | 99.60% | kept | 0.55 | 4.8 |
| `fast`, the second for 10 s | 11, 13 | 99.62, 99.85% | kept | 0.05, 0.01 | 4.8, 4.4 |
| `fast --rated 1 --duration 10s`, which is 40,864 a second | 12 | 99.48% | kept | 0.01 | 4.7 |
| `peak --duration 6s`, at $498 to $499 a billion | 1 | 99.81, 99.99% | kept | 0.95, 0.13 | 4.32, 3.93 |
| the same by 0.4.0 | 1 | 99.99, 99.95% | kept | 0.18, 0.08 | 3.83, 3.70 |

Two more quiet runs at scale 0.5, before even steps stayed at home, had 99.69 and 99.37% and kept every promise. **So that scale held in three quiet runs of four, with no room to spare.** The fourth lost 5.5% of its first second, mostly in two cells.
Keeping even steps at home showed no gain in so few runs. One more run at scale 0.4 was invalid, with 17 cores withheld.

**`peak` still takes more than 0.4.0:** 6% in the quiet pair above, and 2% in an earlier one, at 3.52 cores against 3.44.

## Cache misses in a gateway

With TLS and no features, a gRPC query took 0.40 to 0.68 of HAProxy's CPU in 24 measurements, with a median of 0.54. The profile is flat by function. By line, the dearest were the first touches of a job, which has 1,344 bytes, and of the router's slot and the call's state. All have left the cache when the scores come.

Builds that took turns differed from themselves by a third. So each pair ran at the same time, with both dispatchers on one core. That shares the noise, but it also shares the cache, which may flatter prefetching. Each row is against the one before it.

| change | CPU over that before: the median | range of nine |
| --- | --- | --- |
| none: a build beside itself, six times | 1.03 | 0.95 to 1.08 |
| the next spare job is taken one call early, and prefetched | 1.04 | 0.86 to 1.10 |
| a request's short fields are cut without the general decoder | 1.01 | 0.88 to 1.25 |
| **a reply prefetches the state of the query that was sent next** | 0.98 | 0.88 to 1.08 |
| **a front prefetches the call that it answers next** | 0.97 | 0.81 to 1.06 |
| all four, against none | 0.93 | 0.78 to 1.03 |

Only the last row may be outside the noise, and it came too late for the final checks. So none is in the product, and [a patch](gateway-prefetch.patch) has all four. They cost five pointers for each open query, and decide nothing. They haven't been timed beside HAProxy on a quiet host.
The 15 readings of the clock for each query take 3%. They stay, since several guard against a pause.

## What is left

- With TLS and no features, a gRPC query took 0.54 and 0.64 of HAProxy's CPU, and the target is 0.5. The profile is flat: the kernel has 15%, AES 9%, reading the request 25%, and no function of ours over 2%.
- A gateway allocates about 1.2 KB for each query, so it collects every 3 s at this load, and dispatchers with like loads collect together. Some bursts of misses fall at those times. Reusing jobs wasn't tried.
- The callers spend 15% in protobuf's reflection, mostly on maps of parameters. A generated codec would save much of that.
- When the hypervisor withheld over a core, 42 to 90% were in time. With 8 or more, next to none were.
