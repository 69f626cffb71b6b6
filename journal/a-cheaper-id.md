# What an ID costs a registrar

**Problem.** In the simulator the registrars end first, at under a million IDs a second, and a flood of five times the peak brings 1.5 million. Their fitted price is 1.05 µs an ID.

**Result.** A real one takes 0.55 µs for each further ID while its keys are young, and carries 1.5 million a second on 0.6 to 1 core. Three changes made the table cheaper, but **a whole process gained too little to measure.**
The figures are from three cores of a 32-core Xeon virtual machine, whose load average was 25 to 50. Two runs of one binary differed by up to 30%.

## Where the time goes

One registrar with TLS and a folder, driven by `tools/registrar-soak`. Shares are of its samples, before the changes.

| | 1,000,000 a second from 96 dispatchers, for 20 s | 300,000 from 48, with `--aged 30m` |
| --- | --- | --- |
| cores; µs an ID, in all | 0.58; 0.58 | 0.55; 1.8 |
| waiting for cache lines, in prefetches | 12% | 16% |
| searching and granting | 22% | 25% |
| sweeps of the exact table | 13% | 6% |
| expiring and merging old keys | | 14% |
| clearing fresh pages | 10% | none |
| switching threads, as each turn hands its block to the disk | 8% | 11% |
| sockets, TLS, the file, the collector and the rest | 35% | 28% |

**Roofline.** A random line costs 20 to 28 ns here, however it is asked for. A young key needs 2.5 and the old set 4 more, and merging moves 8 lines in order for each key. That is about 0.06 µs, or 0.25 with full memory. A frame costs about 25 µs, and 96 dispatchers send 6,000 a second, which is 0.15 µs an ID at a million.
So the young registrar is at 2.8 times its bound of 0.21 µs. The full one is at 3.6 times its 0.5, since at that rate it sleeps between batches and wakes with cold caches.

## What was tried

| change | by itself | kept |
| --- | --- | --- |
| A shard's entries lie side by side, under 4-byte pointers with 13 bits of the hash. A new key reads 2.5 lines, and not 4 | `BenchmarkFlood`: 207 and 219 ns became 176 and 195 | yes |
| A sweep expires and merges old keys in one pass | 14% of the samples became 9%, and searches fell from 6.7 to 3.5% | yes |
| A small shard that fills within half a second grows two to four times, at random | Not measured apart. In the first second of 1.5 million, 0.91 and 0.83 cores became 0.70 and 0.83 | yes |
| [Prefetches spread between the keys](a-cheaper-id-pipelined.patch), so that work hides the misses | 206 and 186 ns became 216 and 202 | no |
| Plain reads in a tight loop, in place of prefetches | 199 and 229 ns became 219 and 237. `BenchmarkMiss` didn't move | no |

| side by side on the same cores | before | after |
| --- | --- | --- |
| cores at 1,000,000 a second, three runs | 0.71, 0.68, 0.68 | 0.71, 0.67, 0.67 |
| cores at 300,000 with full memory, in three spans of 20 s | 0.63, 0.55, 0.55 | 0.58, 0.57, 0.55 |
| core-seconds to read a full folder | 68 | 57 |

My wrong guess was that misses were many and badly overlapped. A line seems to cost a walk of two page tables, of which a core makes only a few at once. The host has no counters to prove that.

## The simulator's price

| a lone registrar with TLS | measured cores | the table's, on an idle host |
| --- | --- | --- |
| 300,000 a second, from 16 dispatchers | 0.31 | 0.43 |
| 1,000,000 from 52 | 0.71 | 1.22 |
| 1,000,000 from 96 | 0.70 | 1.30 |

The price was fitted to clusters of up to 300,000 a second, in which the busiest registrars also had the fullest hosts. With these three rows added, a byte falls from 42 to 28 ns, but the four heaviest clusters are then 14 to 36% too cheap, and every other role's prices move.
So the table stays, and `docs/simulator.md` says that it overstates a registrar with a host of its own. It has no charge for old keys either. **That the registrars are full at `--scale 3.33` is the price's doing,** for a short run.

## What stands in the way

- No part is over a quarter of the time. Halving it needs lookups on several threads by shard, and fewer frames.
- A flood's IDs take memory for 30 minutes. At `--max-keys` for the peak, the burst of 38 million is gone after 32 s of five times that load, whatever the CPU.
- A million a second with full memory takes 19 GB and 32 GB of folder, and was not run.
