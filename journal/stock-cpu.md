# A stock query's CPU, and a flood of wide ones

**The aims** were 100 µs of the dispatchers' CPU for a query of `market --scale 0.2`, 30 for `peak --scale 0.5` by gRPC, that `market` holds at 0.2, and flat goodput past a dispatcher's limit.
**None is met.** A query's CPU fell by less than runs differ. A flood of wide queries now leaves about 0.6 of the limit in every run, where it left 0.25 in two runs of three.

*Local* figures are from `perf` on 6 cores of a busy Intel virtual machine, with one dispatcher and `market`'s traffic in one zone. That host's speed moved by a third from minute to minute, so only shares of a profile can be trusted.

## Where the time goes

| local, in µs a query | `market` at 8,200 a second | small gRPC queries at 21,000 |
| --- | --- | --- |
| the kernel | 37, of which 16 copy bytes and clear pages | 9 |
| copies in user space | 14 | 2 |
| the rest of the fronts | 23 | 14 |
| the rest of the gateway, the router and the pipe | 8 | 6 |
| the rest of the cell: admitting, matching, results and reviews | 41 | 12 |
| all | 123 | 43 |
| the bare relay | 21 | 5.5 |

The first two rows and the sum are measured, and the split of the rest is from the call tree, to within a few µs. Beside the copies, no line of ours has 1 µs. The dearest are first touches of a record that has left the cache.

## Each change

| change | gain by itself |
| --- | --- |
| A large frame's pieces are shared from 2 KB on, and a body's copies are aligned | Copies fell by 2.2% of a dispatcher's profile, and the counts of references rose by 0.3%. Alone, a cold copy of 35 KB took 3.0 to 4.7 µs against 5.3 to 5.7 on Intel. On AMD it gains nothing |
| The next job is fetched ahead; each machine lists its rival versions; a timeout is decoded by a small table | 0.3%, 0.3% and 0.1 to 0.4% |
| Frames land in their own buffers from 16 KB on, not 48 | Workers' copies fell by 7% of their profile, and the kernel's rose by 2% |
| [A home's bucket allows for a query's wait](bugs/long-turns-passed-queries-on.md) | On a host short of CPU, second hops of small queries fell from 28% to 11%, in one run each |
| *The bench's:* features are derived by XOR | A draw takes 2.7 µs against 6.0, twice for each query |
| *The bench's:* grpc-go's write buffer is off in the clear | Copies fell by 1.5% of a generator's profile |

## On 32 cores

An AMD EPYC virtual machine, `946c0f45` and `b6f2f1a8` in turn. **Its hypervisor withheld cores in every full-size run,** so none shows whether a load holds. Brackets give how many.

| | before | after |
| --- | --- | --- |
| `market --scale 0.2 --duration 20s`: in time, % | 4.2 [13.6], 85.4 [2.7], 96.7 [0.3] | 2.5 [14.7], 92.6 [1.1], 93.9 [2.4] |
| µs a query in the last two: dispatchers | 151, 153 | 153, 150 |
| generators; workers | 149, 150; 64, 68 | 146, 144; 69, 67 |
| `peak --scale 0.5` by gRPC for 12 s: in time; dispatchers' µs | 43% [4.3]; 45 | 31% [3.5]; 45 |
| one core, offered 30,000 of `market`'s queries a second: in time | 3,285 [2.1], 9,483, 3,148 | 8,929, 9,045, 7,536 |
| the queries that their callers ended, of 240,000 | 11,950, 2,695, 24,101 | 441, 1,513, 298 |
| the same flood from a tenant of weight 0: in time | 596 [7.2], 7,966, 9,543 | 10,386, 8,876, 11,265 |
| a quiet tenant's 500 a second beside it: in time, % | 80.8 [7.2], 99.1, 99.7 | **99.0, 97.3, 98.6** |

The best seconds of that core had 12,000 to 15,800 in time. [The flood's bug](bugs/wide-refusals-were-read-whole.md) has its cause.

**The quiet tenant did worse.** The 99th percentile of all answers rose from 60 or 61 ms to between 63 and 66. We didn't find why. The simulator gives that tenant 99.5% before and 99.6% after.
More of the flood is admitted, so the machines are fuller, and its queries have the earlier deadlines.

## What didn't pay

| idea | result |
| --- | --- |
| Profile-guided compilation | 0 to 3% of a dispatcher in four pairs of runs, for 7 minutes of CPU in each cold build |
| Drawing and hashing features by AVX-512 (`stock-cpu-avx512.patch`) | A draw took 1.2 µs, but scoring only fell from 6.8 to 6.2, and the AMD hosts lack those instructions |
| Fronts that never get a thread; no helpers for writes; one thread in all; batches as long as a full loop's | Each was within the noise of the generators' CPU beside it. A thread of the fronts' own seemed to cost a tenth, and took 6 ms off the median |
| Copying a body past the cache, or fetching its buffer first | On AMD the first saves 2.6 µs, and the next read loses 2.0. The second saves 0.4 |

## What stands in the way

- **CPU.** The kernel's 37 µs and one copy of the body are the goal of 42 already. The other 80 are hundreds of functions on cold caches, with one batch for each query. Reaching 100 on a full host needs a third less, and every change that we found is worth 2% or less.
  Calling the home cell without the router and the pipe would be the largest, at about 8% of a small query. It wasn't built.
- **`market` at 0.2** is offered 100% of its pool's rating, and takes 22 of 32 cores. The bench's callers have 9 of them, of which over half are grpc-go's own. So it has no margin for a host that withholds any.
- **Floods.** A wide refusal takes about 17 µs where an answer takes 115. At three times the limit that leaves (1 − 3 × 0.15) / (1 − 0.15) = 0.65. A small refusal still takes [half of an answer](flat-goodput.md#the-bound).
  A call with a `sent_at` parameter, typed contents, or strings after its first 16 KB is still read whole before it is refused.

Nothing here was measured with TLS.

## The quiet tenant, with only that change taken out

Seven pairs on a quiet 32-core host, at `198e8c80`, with and without `b6f2f1a8`. The flood lasts 4 s of 8.

| | without | with |
| --- | --- | --- |
| the quiet tenant's share in time: median; range | 99.42%; 98.89 to 99.95 | 99.49%; 98.53 to 99.90 |
| all answers in time | 4,700 to 10,300 | 23,200 to 43,800 |
| queries that their callers ended | 77,000 to 108,000 | none |

So the change isn't what cost that tenant, beyond the spread, and it keeps promise 1. It stays. On a quiet host `market` [does hold at 0.2](last-runs.md#at-70cc1067).
