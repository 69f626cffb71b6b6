# Rating dispatchers by what they measure

**Problem.** The planner had two tables of what a dispatcher costs, which disagreed: one chose the cells, and the other rated them. Neither counted a connection, nor the short batches of shared machines.
The leader corrected the rating only when the mean dispatcher was 80% busy *and* missing queries, so it learnt of a slow host from the damage. A standby counted in the rating of the Go client's load, which never goes to one.
And every cluster was asked for 6 cores a dispatcher by gRPC and one for each other process: 18 beside one machine.

**Choice.** One starting estimate, for both jobs. Each dispatcher's own measurement (`dispatch/carry.go`) replaces it as soon as there is one.

    capacity = speed / (query + product × size + batches × 20 µs + machines × 150 µs / rate + bytes)

## The starting estimate

The figures are from these real runs of one dispatcher on one core, which are rows of `lab/cost/measured.csv`. The product doesn't read that file.

| run | what it shows |
| --- | --- |
| 50,000 a second in 0.31 batches each, on 0.63 cores | 12.5 µs a query, which is 20 µs a batch and about 6 for the rest |
| 1,000 a second on 2,600 machines, on 0.51 cores | 20,000 pings and probes a second: 150 µs a second for each machine. Busy dispatchers have since learnt to ping less, so this is on the safe side |
| `market`, with 1.2 to 1.4 batches a query | The old table had the same cost for it as for `peak`'s 0.3 |
| `many-models`, 15,000 a second from 200 Go clients | 53 µs a query, over half of it reads and writes for callers |

**Callers' connections are not in the estimate.** No setting says how many callers there are. To assume hundreds would have doubled `peak`'s dispatchers, and thin loops cost more. They are assumed only for the cores.

| `larkspur plan` | dispatchers: before, after | all cores: before, after | all-in $ a billion: before, after |
| --- | --- | --- | --- |
| `peak` | 9, 9 | 15, 15 | 500, 500 |
| `peak --scale 0.1` | 6, 6 | 12, 6 | 508, 506 |
| `peak --scale 0.01 --protocol grpc` | 2, 2 | 18, 3.5 | 584, 527 |
| `peak --scale 0.5 --protocol grpc` | 6, 6 | 42, 21 | 504, 502 |
| `market --scale 0.1` | 8, 6 | 56, 26.5 | 482, 468 |
| `market` | 50, 51 | 308, 237.5 | 469, 466 |

The fall in the all-in cost is a smaller request, and no saving of CPU. In `sim`, with each dispatcher held to its planned cores, rounded up, these kept every promise for 11 or 12 s: `peak` by gRPC at scale 0.01 and three times its rating, the same at 0.1 and twice, and `market` at 0.1 with TLS, on 8 dispatchers of 3 cores.
Real processes weren't held to them.

## Which figure to believe

A dispatcher reports `rate / busy²`. We ramped one up to its limit in the simulator, with 110 accelerators and 300 small machines. Figures are thousands of queries a second.

| protocol, and the core's speed | its limit | at a load of | busy | `rate / busy²` | `rate / busy` | their geometric mean |
| --- | --- | --- | --- | --- | --- | --- |
| Go client, 0.5 | 37 | 17 | 53% | 56 | 32 | 42 |
| Go client, 0.25 | 15 | 3.3 | 54% | 9 | 6 | 8 |
| the same | 15 | 9.3 | 82% | 13 | 11 | 12 |
| gRPC, 0.5 | 33 | 24 | 50% | 96 | 49 | 68 |
| gRPC, 0.25 | 17.5 | 11 | 55% | 37 | 21 | 28 |
| real: `peak`, one core | about 80 | 50 | 63% | 126 | 79 | 100 |
| real: `market`, one core | 7.5 | 2.5 | 55% | 8.3 | 4.5 | 6.1 |

Neither law fits every case, so the leader takes the geometric mean, and rates 80% of that. **A half-idle gRPC dispatcher can still be rated for 1.7 times what it holds.** Part of that is this pool, whose small machines and their many batches are used last. The figure falls as the load nears it.

When a host that is about half busy becomes twice as slow, its rating goes from 6,985 to 2,765 within 10 s, and back to 6,547. That is somewhat under half, since the first figure was too high.
A host that stays under 40% busy isn't measured, however slow it is. It then has room for over twice its load, but a step up to its rating would fail.

## One very fast machine

One machine of 37,000 queries a second beside 600 slow ones showed three wrong guesses.

| layout and rating | rated | in time at about 37,000 |
| --- | --- | --- |
| Two cells, rated as the weaker | 19,242 | 99.6% |
| One cell, since the second would hold the first back | 38,685 | 36%. The slow machines' batches took the rest of the dispatcher's CPU |
| **Two cells, each kind of machine rehearsed apart** | 37,424 | 99.7% |

1. *That a weak cell holds the others back.* It passes on what it has no room for, so the ratings add.
2. *That a full dispatcher parks its dearest machines in time.* In the simulator it collapsed first. The estimate still assumes so where the dispatchers can't feed every machine, or else adding a slow machine would lower their rating. The planner avoids that case where it can.
3. *That uneven cells divide the dispatchers' rating* by the busiest one's share. The property test found at once that adding a machine then lowers it. Each cell counts for the lesser of its CPU and its machines.

## Fewer, fuller cells

Counting `market`'s short batches took its plan at scale 0.2 from 11 dispatchers to 14, and each is a cell. The plan had provided for a lost zone *at the most that the budget buys*, with a spare in each zone.
It now does so at the first pool's load. Being 60% busy at the budget's most already leaves about a zone's worth. That gives 6 dispatchers at scale 0.1, and 12 at 0.2.

| `sim market --scale 0.1 --duration 12s` | the dispatchers' cores | µs a query |
| --- | --- | --- |
| 8 dispatchers | 4.98 | 166 |
| 6, as now planned | 4.24 | 141 |
| 3 | 2.76 | 92 |

With 6, `sim` kept every promise by gRPC through the loss of a zone, for 80 s, and through the surge, for 90 s. Each is one run, and real processes weren't tried.

**Not built:** three cells, with the other dispatchers idle until the load needs them. It would save a third again. But callers by xDS give a standby a full share, and the cells would have to be cut again during a surge or a lost zone, when shared machines can least afford to move.

## Constants

| `go run ./tools/countconsts` | before | after |
| --- | --- | --- |
| `internal/control/plan` | 125 constants, 5,924 lines | 129, 6,131 |
| `internal/control/observe` | 58, 1,108 | 54, 1,238 |

The planner gained the cores and the connections. `observe`'s figures include other work of the same days.

## What is left

The number of cells doesn't follow the measurement, since a new number moves most machines. On slow hosts, `wanted_dispatchers` rises, but added dispatchers stand by if the cells would otherwise have under 30 machines.
