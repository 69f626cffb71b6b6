# One hop for a stock query

**Problem.** `market` took 177 µs of the dispatchers' CPU for each query, where a bare relay takes 21, and didn't hold at a fifth of its scale on one host.
Counting the frames between dispatchers showed that 42% of the queries crossed two of them. A quiet model had one home in each zone, and a stock caller reaches any gateway there.

*Real* figures are single runs of 8 to 12 s on a quiet virtual machine with 32 AMD EPYC cores, without TLS, unless a row says otherwise. *Simulated* ones charge for CPU, and come out a fifth lower.

## Bring the model to the caller, not the caller to the model

| design | verdict |
| --- | --- |
| An xDS target for each model | It exists, but a caller needs a channel for each model, and may have 16 |
| xDS routes that match a header with the model's name | Not built. gRPC has the name in its body, so every caller would have to add the header. It does nothing for REST, and a caller would write to every cell of its zone, with fewer calls in each write |
| One cell in each zone | No hop at all, but one dispatcher can't carry a zone's surge. See below |
| **A home in every cell** | It needs nothing of the caller. It costs memory, and shorter batches |

`place.spreadOut` takes models by their load for their size, until the safe copies fill 60% of the memory. The figures below are for 70%, unless they say otherwise. The router needed one change. Its bucket kept 3 ms of a *version's* weight at home, which for a quiet one is less than a query, so chance alone would send half of them away. It now has 3 ms of the whole cell's.

| simulated, both changes | second hops: before, after | dispatchers' µs a query |
| --- | --- | --- |
| scale 0.1, six cells of 71 machines | 42%, 8% | 141, 128 |
| scale 0.2, six cells of 142 | 42%, 3% | 116, 98 |

**The first version had no bound but memory.** On 420 accelerators in 15 cells, that would have taken the batches' overhead from 9.6% of the time to 17.6%, which no rating allows for. A hop's CPU costs about a thousandth of what the query's machines do. So spreading now stops once it wastes 0.5%, and on accelerators most models keep their few homes and their second hop.

### What it costs in a surge

This was found after the change had been made. The runs are simulated: `market --scale 0.1` with no lost zone, and its surge moved to 15 s, for 110 to 125 s.

| `spreadMemory` | second hops | dispatchers' µs a query | refused | worst model's share answered, by seed | runs that break `2.shorten-first` |
| --- | --- | --- | --- | --- | --- |
| 0, which is off | 41% | 110 | 218 and 239 | 99.6%, 99.2% | 0 of 2 |
| 0.7, as first built | 8% | 99 | 739 to 1,035 | 98.6%, 99.0%, 98.2% | 2 of 3 |
| **0.595** | 14%, by the first placement | 102 | 546 to 594 | 99.5%, 99.0%, 98.9% | 0 of 3 |

The models that broke the clause were quiet ones of 8 GB. The first placement of that pool shows why.

| `spreadMemory` | second hops | free memory | a quiet 8 GB group's copies; its mean strain |
| --- | --- | --- | --- |
| 0 | 40% | 13% | 3.8; 0.62 |
| 0.55 | 18% | 13% | 3.9; 0.70 |
| 0.6 | 14% | 10% | 4.3; 0.72 |
| 0.65 | 9% | 7% | 3.9; 0.73 |
| 0.7 | 4% | 4% | 3.2; 0.76 |

The placing means to bring every group to a strain of 0.7, and to keep 15% free so that a rollout displaces nothing. Safe copies in 70% of the memory leave room for only one of the two. The bound is now the product of those figures, and no constant of its own. A pool of twice the size still has under 1% second hops.

The last row's runs are seeds 1 to 3, for 110 s. The earlier rows' seeds weren't recorded, and weren't played again, so three runs are weak evidence.
**Seed 1 breaks `2.model`:** as the surge ends, one quiet model has 96% in time and in full for 13 s. Its cause wasn't looked for.

## Pacing by bytes

A loop spaced its turns only above 5,000 events a second, so one with 2,700 wide queries a second woke for each. Lowering the thresholds tenfold would also pace an idle dispatcher, whose pings are 3,000 events a second, and so add to a lone query's time.
A loop now counts 8 KB as an event, if that gives more than its events do. Narrow workloads are unchanged.

| µs a query at scale 0.1 | dispatchers | generators, which are the bench's part |
| --- | --- | --- |
| real, three cells, with the thresholds lowered tenfold | 124 to 113 | 172 to 124 |
| simulated, six cells, by bytes | 128 to 109 | 184 to 113 |

The median answer is 3 ms later, and the 99th percentile under 1 ms.

## How many dispatchers

| real `market` | dispatchers | their µs a query | busy cores | in time, % |
| --- | --- | --- | --- | --- |
| scale 0.1 | 6 | 141, and 132 with a later gateway | 11 | 100 |
| | 3 | 113 | 10 | 100 |
| scale 0.167, which is the surge of 0.1 | 3 | 118 | 17.5 | 93.9 |
| scale 0.2 | 12, as it was planned | 176, 187 | 26.7 | 94.0, 73.4 |
| | 8 | 142, 150 | 23 to 24 | 99.7, 97.7 |
| | 6 | 141, 131, 132, 142 | 22 to 24 | 99.1, 76.9, 99.4, 77.5 |

The run with 76.9% had 4 cores withheld. In the one with 77.5%, over half of the bytes crossed zones from the start, so a cell had probably handed its machines over. We have no log of it.

One run of 20 s at `d6aa43a7`, with nine dispatchers and [warm packs](#the-first-second), kept every promise at scale 0.2: 99.84% in time, 4% second hops, 153 µs a query and 24.1 busy cores. One run doesn't show that it holds.

The twelve came from being 60% busy at the most that the budget buys. For stock callers that is now 80%, which gives nine, and 42 in place of 51 at full scale. Scale 0.1 keeps its six.

**`many-models` needed more cells, not fewer.** The plan put a query at 11 µs, and it took 35: a Go client's next query is for another model, so none shares a write. With 15 µs for that, scales 0.1 and 0.2 get a cell in each zone, on the same machines. In one real run of 12 s at scale 0.2, every promise was kept, with 99.99% in time. It also took the bytes that cross zones from 34% to 4%, and the planned cost all-in from $205 a billion to $178 at scale 0.1. Two cells in three zones had needed one more machine.

## Spare machines buy slack

A loop over 40% busy, or trips that queued for 0.75 ms, counted as a host short of CPU, whatever the load. That turned hedging off, and kept batches long. Those signs now count for at most 0.4 while a cell has a fifth of its capacity to spare. A loop at 65%, or a standing queue, still counts fully.

| simulated: `peak` by gRPC at scale 0.05, 80% of its rating, dispatchers three times slower, and stalls of 8 and 25 ms | missed, two seeds | median |
| --- | --- | --- |
| before | 2.8%, 3.2% | 47 ms |
| after | 0.9%, 1.6% | 34 to 38 ms |

The way back may now pass a quarter of the deadline, up to half, but only by the path's delay when it is empty. A queue can't take it there, since shorter batches would lengthen the queue. Neither change has run on separate hosts.

## The first second

Counting page faults by role showed that a pack of 67 machines touched 2,700 new pages in the load's first half second, where a dispatcher touched 84. On a virtual machine one can take 100 µs, and a pack has one thread.
A pack whose machines have features now warms its heap first, and touches 32. Warming it at the sixteenth machine left 1,750, since the first fifteen had their buffers already. This is the bench's part, not the product's.

## Wrong guesses

- **That three cells would reach 100 µs,** as the simulator's 92 suggested. Real ones took 113 at 10,000 queries a second each, and no less at 17,000.
- **That `market`'s fall to 20,000 full answers a second in its surge was a collapse.** It is the policy at work. Until new machines have booted, lists are cut so that everyone gets an answer, and a cut list isn't a full answer. The simulator has the same figure with all the CPU that it wants.

## What stands in the way

- **A dispatcher's profile is flat.** System calls are 35%, copies 8%, and no function of ours has over 3%. A query is about one batch, since a shared machine's batch may take only 24 ms, so it is one wide read, one wide write and a result. No layout changes that.
- **Six cells at scale 0.1 are thin,** and cost 15 to 25% more than three. But three refuse 5% of the surge, where the busiest has 20,000 queries a second. Placing copies for six cells, and letting three dispatchers hold two each until the load rises, would have both. It wasn't built.
- **At scale 0.2 the host is nearly full,** and the bench's own callers and workers take 60% of it. Before packs were warmed, the first second had 59 to 94% in time.
- **A short `market` scores under 90% of its products.** With the zone lost from 20 to 110 s and the surge from 140 s, the simulator scores 88.2% in 240 s, and scored 88.8% before these changes. Both break `2.shorten-first` in the surge, and the later one also `2.model` and `2.under-rated`. Lists are cut for about 65 s after each event, of which 40 are a boot.
- **The starting estimate for wide queries is too high.** In the clear it rates a dispatcher for about 19,000 of `market`'s a second, and one holds about 15,000 until it has measured itself.
