# A dispatcher on all its cores

**The problem.** One loop carried the ingress stage, the router, the cell and every machine's connection. With four cores and TLS a dispatcher answered 53,000 small gRPC queries a second, on 1.3 of them. On one core it lost queries while it was only three quarters busy.

**Method.** One dispatcher on cores of its own, as `tools/pastlimit` plays it, on a quiet AMD EPYC virtual machine of 32 cores. Runs last 7 or 8 s, and the first 3 don't count. Each figure is one run unless it says otherwise. Profiles are `perf record -g`.

## Where the time went

| share of the CPU, on one core | `peak` by gRPC, 18,000 a second | `market`, 6,000 |
| --- | --- | --- |
| the kernel's sends and receives | 18% | 36% |
| the fronts, in user space | 32% | 22% |
| the router and the pipe to the home cell | 7% | 4% |
| counting idle machines, in every turn | 16% | |
| copying a body out of the read buffer | 1% | 3.4% |

Those two are from a busy host. Beyond the fourth row no function had 2%: the profile is flat, at about 0.1 µs for each of 200.

## Two designs

| TLS, 4 cores | `market`, 18,000 offered: in time; µs a query | `peak` by gRPC, 105,000 offered |
| --- | --- | --- |
| one cell, as it was | 12,700; 125 | 49,200 of 85,000; 28 |
| (a) three cells that share nothing | 17,700; 206 | 60,800; 36 |
| (b) one cell, whose writes go to other threads | 16,900; 129 | 17,800; 25 |

**(a) was not built within one process.** It was played as three processes on the same four cores, with `--dispatchers 3`. That leaves out its gain from passing queries on through memory, and also the pauses that a shared collector would add.
It filled all four cores in both loads, since three thin loops each pay for their turns, and each merges only a third of the queries. At 36 µs it can't reach 100,000 a second either.

**(b) was chosen.** It costs 3% more CPU than one loop on wide queries, where (a) costs 65% more, and the planner, the faults and the rating stay as they are. Its first form, above, gave away every write at any load, and did worse than one loop in a flood of small queries. As it landed:

- Only a loop that is over 65% busy gives its small writes away, until it is under 35% (`turns.Strain`). The simulator follows the same rule.
- Writes that no helper has begun within a turn are done by the loop, and count as its own time. So a helper without a core delays a batch by one turn at most.
- Reads stay on the loop. A turn must deliver every frame before its timers fire, so it would have to wait for them, and a helper takes about as long to wake as a turn's reads take.

## Each change

| change | gain by itself | how it was measured |
| --- | --- | --- |
| The policy counts idle machines only until it has enough | 16% of the profile above | `perf` |
| A usual message is scanned once, HPACK's table keeps each field's class, and a turn's answers are prefetched | a front's 13.8 µs a call → 11.5 | `BenchmarkFront`, both builds at once on one core |
| A unary call's records are reused: 790 bytes of garbage → 150, with the caller's | 11.5 → 9.7 µs. With the next row, which doesn't bear on it, one core went from 28,700 in time of 34,180 to all | the same; real processes |
| A full loop merges shared machines' batches (`match.Hosts.Fullness`) | one core, `market` at 12,207: 82% in time → 97%, in 9,600 batches a second and not 15,500 | the simulator. Real processes, with the row above: 9,700 → 12,075 |

**The collector was the largest loss, and no profile showed it.** It took under 2% of the CPU. But each collection took 27 ms of the one core within 90 ms, every three or four seconds, and the queries that were open had 10 ms to spare. What showed it was the rate in each second: 33, 29, 23, 34, 29, 18, 34 thousand.

**A full dispatcher sent 1.7 batches for each query,** with a median of 28 ms of a deadline of 60. Its machines had time to spare, so the rules for shared machines kept every batch brief, and let none wait. In the simulator, with all three tied to `Hosts.Load`:

| one core, 12,207 offered | in time | batches a second | median, ms |
| --- | --- | --- | --- |
| before | 82% | 15,500 | 29 |
| batches wait a fifth of their time to merge | 84% | 14,200 | 32 |
| none is kept brief | 86% | 14,700 | 34 |
| versions with few slots run long batches too | 94% | 13,600 | 31 |
| **all three** | 99% | 9,100 | 40 |
| those, and batches may hold a slot for 75% of a deadline | 99% | 8,400 | 45 |

`Hosts.Load` rises from 40% busy. Tied to that, `many-models` lost 7 ms of margin for 6% of the CPU. So they follow a figure of their own, which rises from 55% to 80%.

## What didn't pay

| idea | result |
| --- | --- |
| Profile-guided compilation | 4.5% of a front, for a second compilation of every package |
| Keeping the fronts on the first loop's thread up to 85% busy | `peak --scale 0.5` by gRPC: 38.3 µs against 38.2 |
| A front's pace of 2 ms | 38.0 µs, and 99.0% in time against 99.7% |
| Four dispatchers for that load, not six | 41.7 µs |
| Warming three times as much heap, since a flood's long turns came with page faults | 42,100 in time of 83,446, against 35,900 and 46,800 |
| Fewer pings that time the round trip, among many connections (`a-dispatchers-cores-pings.patch`) | 138.6 µs against 139.6, with 2,000 callers on a busy host |
| Reading a body straight into its buffer (`netloop.Lander`) | Not built. grpc-go cuts a body into frames of 16 KB, so it needs a read for each. That costs about what the copy does, which is 3 to 4% |
| Calling the home cell without the router and the pipe | Not built. It could save 6% of the CPU, and a sixth of the first loop. The router's record is also what ends a query whose cell has dropped it |

**A wrong guess that was unsafe.** To save a cache miss, a front remembered when each ID's hold would lapse, on the belief that this only moves later. It moves sooner when the host turns out to have slept. No test failed. It was found by reading, was never released, and `TestNoAnswerLeavesOnAHoldThatWasShortenedAfterItsResult` now covers it.

## The result

Three rounds of 7 s, at `bc5cff2c`. An earlier run, on a quiet host, had 34,176 and 12,075 in the first two rows, and 66,652 and 46,785 in the last two.

| load | cores given | offered | in time, in each run | µs a query |
| --- | --- | --- | --- | --- |
| `peak` by gRPC | 1 | 34,180 | 34,228; 31,286; 34,197 | 19; 22; 19 |
| `market` | 1 | 12,207 | 12,060; 9,308; 12,191 | 71; 73; 64 |
| `market` | 4 | 22,000 | 22,048, in the third round | 78 |
| `peak` by gRPC, with TLS | 4 | 66,757 | 40,535; 44,905; 54,968 | 31; 30; 25 |
| the same | 4 | 83,446 | 35,904, in the first round | 27 |

In the first two rounds the hypervisor withheld 33 and 26 s of CPU, and in the third none. An idle cluster added 0.93, 1.19 and 0.96 ms, where `ad381864` added 0.96, 1.06 and 1.01 in turn with it.
The release played the loads too, but a fault of the script lost its figures.

## The other ways in

`tools/haproxy-compare`, on one core of a busy host, with 244 products a query. Each figure is µs a query, and its share of a tuned HAProxy's, which relays gRPC.

| | no features | 32 features | no features, with TLS |
| --- | --- | --- | --- |
| unary gRPC | 20; 0.70 | 56; 0.61 | 24; 0.54 |
| a gRPC stream | 18; 0.63 | 54; 0.59 | 22; 0.50 |
| the proxy | 16; 0.55 | 48; 0.52 | |
| REST, with binary tensors | 49; 1.70 | 80; 0.88 | 79; 1.83 |

**The worst gap is a query that has a connection to itself, and it is not closed.** By REST, its own read and write are a fifth of the profile, and its JSON a tenth. It also leaves about 2 KB of garbage.
gRPC meets the same with thousands of callers: 4,000 queries a second took 140 µs each from 2,000 connections, and 62 from ten. The writes to callers are 22% of that, and the rest is every function running on a cold cache.

## What stands in the way

**Four cores held 66,757 small queries a second with TLS in one run of four, on 1.7 of them, and never 83,446.** In the other quiet run it lost a third for two seconds, and the cause wasn't found.
The first loop takes about 6 µs for each query and 15 for each batch, of which 5 are its read and its TLS. That pool takes 0.28 batches a query, and more as its small machines come into use. So the loop is full at about 90,000, and a step to 83,446 from idle already tips it over: queries then reach the cell older, the batches number 0.6 a query, and 47,000 are in time.
The direct call and reads on another thread would together save about a fifth of that loop.

**`peak --scale 0.5` by gRPC takes 38 µs a query,** where one full core takes 22. The host is then three quarters busy, there are 0.42 batches a query, and each wakes a process. At 0.65 the callers take 13.6 cores, the workers 7.1 and the dispatchers 7.9, and 63% are in time.

The kernel's sends and receives are a fifth of a small query's profile, and two fifths of a wide one's.
