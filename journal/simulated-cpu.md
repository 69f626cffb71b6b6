# What work costs in the simulator

**Problem.** The simulator answered 99.4% of `market-short --scale 0.1` in its worst 10 s, where real processes on one host answered 46 to 65%.
Our own CPU time was free in it, unless `--cores` was given, and then it had [five prices from one run](#the-first-model), no bytes and no gateway.
So every rule for refusing queries had been tuned by hand on real processes. The query's path is about to be rebuilt, and its rules are to be tuned in the simulator.

**Choice.** Every loop on a query's path pays for what can be counted from outside it, at prices that `tools/fitcosts` fits to real runs. It is on by default.
[docs/simulator.md](../docs/simulator.md#cpu-time) has the model.

**Result.** It shows the collapse of `market-short`, and predicts the rate in time of unseen runs. It puts one of three limits within 25%, misses one narrowly, and
misses one by a factor of two. The tables below give each miss, and what I know of its cause.

## Where to charge

| option | verdict |
| --- | --- |
| The product says what it does, as in `loop.Did(Decode, bytes)` | It places costs best within a turn. But every rewrite would have to keep those calls honest, and real runs would have to count them too |
| Charge the simulator's own CPU time | Runs would not repeat, and most simulated queries have no bytes |
| Fit to the simulator's counts of the same runs | It needs no counters in real loops. But the counts depend on the prices, and it would hide a simulator that counts wrongly |
| **Count the same items in real and in simulated loops, at sockets and turns** | Chosen. The counts can be compared before any price is known |

The last gave the best check of all. Below saturation, simulated dispatchers' reads, writes and batches were mostly within 10% of real ones, with no tuning. Three things were off:

- **Turns were 18% too many** wherever a loop kept its pace. A real loop oversleeps by about 90 µs. That is now in the table.
- **Stock callers took three times too many turns.** A real one's sockets belong to grpc-go's goroutines, so its loop sees an event for each call, and paces itself sooner.
- **Real counters counted a braided connection's batches twice.** That was a bug in the meter.

The rules for pacing and for `Busy` moved to `internal/base/node/turns`, so that real and simulated loops can't drift apart. Until then a simulated dispatcher never saw that it was busy.

## The measurements

`lab/cost/measured.csv` has 70 runs of 7 s, on a virtual machine with 32 AMD EPYC cores (family 25, model 1), at commits `27c10b06` to `921d6889`.
Left out are seven runs of one batch in which the hypervisor withheld 169 core-seconds, and one `fast` with the meter's bug. All eight were played again.
For the first 33 runs, the number of processes (`second`) was filled in from the plan afterwards. `call` is the offered rate, which is too high when a flood's callers give up before sending.

The host is not steady. `peak-0.3` took 1.49, 1.77 and 1.86 cores of dispatchers, and `peak-1core-big-pool` 0.56 and 0.72. A fixed Python loop took 1.74 s of CPU alone,
2.18 s beside 7 copies, and 2.46 s beside 31. So no model can get much under a median error of 10%.

## The models

Each is fitted by non-negative least squares on relative errors. Gonum has no such solver, so the tool has Lawson and Hanson's method on top of its QR.
The errors are of runs that were left out of the fit, by the Go client and gRPC, before the six heaviest runs and the crowding were added.

| prices | dispatchers: median error; 90th percentile | those with their own core | all loops |
| --- | --- | --- | --- |
| only queries and calls | 78; 99% | 77% | 92% |
| queries, calls, bytes, batches and parts | 38; 96% | 42% | 35% |
| the first model's: turn, read, write and frame, the same for all roles | 23; 59% | 44% | 44% |
| all items | 11; 35% | 20% | 11% |
| – without reads and writes | 21; 51% | 36% | 13% |
| – without bytes | 20; 44% | 24% | 16% |
| – without wake-ups and turns | 18; 43% | 17% | 18% |
| – without batches and parts | 13; 38% | 14% | 11% |
| – without seconds | 12; 37% | 22% | 13% |
| **– with a price for a part by gRPC, so that an answer costs more than a refusal** | **11; 35%** | **13%** | **11%** |
| – with every role's own price for every item | 10; 37% | 19% | 11% |
| – with other prices for a process on one core | 13; 41% | 17% | 12% |
| – with other prices for runs with many models | 9; 41% | 14% | 10% |

The last has the best median, but it prices a property of the scenario and not any work, so it would say nothing of a rewritten matcher.

- **Idle runs were needed.** Without them a dispatcher cost 0.12 cores for being alive and nothing for waking, since every loop that was measured woke about as often.
- **A full host is slower.** With 20 to 25 cores busy, loops took 1.15 to 2 times what the prices said. A factor of 1 + 0.8 × busy² cut the root-mean-square error from 14.5 to 12.7%.
  A linear one did as well, and a cubic one worse. I chose the square, since it leaves light loads alone.
- **Single prices are less sure than their sums.** Reads and writes go together, so a read moved between 3.5 and 6.8 µs as runs were added, and a write between 16.5 and 11.7. A query by
  the Go client has no price beyond its two frames and its bytes.
- **Left-out errors for REST and streams reach several hundred percent,** since each has two prices and two loads.

The final table's median error for dispatchers is 9%, and 12% for a run that is left out.

## The collapses

### `market-short --scale 0.1`, with `--cores 32`

| | real | simulated |
| --- | --- | --- |
| answered in the worst 10 s | 31% now; 46 to 65% in earlier runs | **57%** |
| full answers in time, over the run | 53% | 64% |
| cores of dispatchers; callers; workers | 7.5; 10.0; 4.3 | 8.1; 11.2; 4.9 |
| full and short answers a second at 40 s, with a zone lost | 7,500 and 22,500 | 7,500 and 22,500 |
| at 160 s, as the surge rises | 17,700 and 8,200 | 17,200 and 10,400 |
| at 230 s, of 50,000 | 19,800 and 2,800 | 29,500 and 7,100 |

Both collapse at the same load. The simulated cluster then recovers further. That real run was judged invalid, and each column is one run. The simulation took about 20 minutes on a busy host.

### One dispatcher on one core

From `tools/pastlimit`, in thousands a second. Each is one run.

| `market`: offered | 7.8 | 9.8 | 12.2 | 15.3 | 19.1 | 23.8 |
| --- | --- | --- | --- | --- | --- | --- |
| real, in time | 7.8 | 6.1 | 5.6 | 3.5 | 2.0 | |
| simulated | 7.8 | 9.7 | 8.9 | 3.3 | 0.7 | 0.3 |

| `peak-grpc`: offered | 17.5 | 21.9 | 27.3 | 34.2 | 42.7 | 53.4 |
| --- | --- | --- | --- | --- | --- | --- |
| real, in time | 17.0 | 17.0 | 20.6 | 21.3 | 18.9 | |
| simulated | 17.5 | 21.9 | 23.8 | 17.9 | 11.4 | 0.6 |

| `peak`: offered | 30 | 37.5 | 47 | 59 | 73 | 92 | 143 | 224 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| real, in time (three or four runs, over all 10 s, with and without `--pack`) | 21 to 30 | | 27 to 44 | | 45 to 55 | | | |
| simulated | 30 | 37.5 | 47 | 59 | 57 | 84 | 62 | 21 |
| simulated, `--core-speed 0.8`, over all 10 s | | 37.5 | 34 | 47 | | | | |

| load | real limit, earlier and now | simulated | within 25%? | left past it: real; simulated |
| --- | --- | --- | --- | --- |
| `peak-grpc` | 21,000; 17,000 | 21,900 | yes of the first (+4%), no of the second (+28%) | 0.63 and 1; 0.03 |
| `market` | 7,500; 7,800 | 9,700 | **no**: +30% and +25%, which is one step of the tool | 0.54 and 0.25; 0.03 |
| `peak` | 37,000; once under 30,000 | 83,700 | **no**: 2.3 times | 0.91; 0.26 |

Goodput falls past the limit wherever the real runs' does, but further. Real floods are erratic too: two runs of `grpc-1core-flood` left 15,800 and 3,600 a second.

**Why `peak` misses.** Its CPU time is predicted well: 0.74 cores at 30,000 a second, against 0.64 to 0.78. But most of that is the fixed cost of 2,600 workers' heartbeats, so it rises only
to 0.90 at 59,000. A core that is 14% slower therefore halves the limit, as the table's last row shows, and the real host's speed varies by more than that. Real runs lose
whole seconds at an average of 0.75 to 0.8 cores. I believe that those are the host's slow seconds, but I didn't measure its speed by the second. I didn't make 0.8 the default,
since it would be fitted to the answer, and every count of cores would be a quarter too high. The next step is to measure how speed varies over time, and to draw it in the simulator.

Wrong guesses about it:

- **That the packed workers were the limit.** With `--pack 400`, `--pack 40` and no packing it collapsed alike.
- **That the garbage collector or the summaries stall the loop.** Charging a dispatcher's background work in lumps of 10 ms did give misses at 47,000. But in 6 s each of five healthy
  real runs, no dispatcher's turn or gap between turns reached 8 ms. So the lumps would have been a fudge, and I dropped them.

One correction was kept, because it is measured. A real dispatcher that wants all of its core gets 0.89 to 0.95 of it, since the bench's agent and witness are there too. So `lab/trial` gives a pinned one 0.93.
Without that the three limits were 27,400, 9,700 and 89,000.

## Runs that it wasn't fitted to

I chose these four before playing them, and changed no price afterwards. Real figures are the means of three runs of 10 s, and the simulator had `--cores 32`.

| run | dispatchers' cores: real (range); simulated | in time a second: real; simulated |
| --- | --- | --- |
| `tenants --scale 0.1` | 1.21 (1.13 to 1.27); 1.15, −5% | 24,013; 24,013 |
| `overload --scale 0.08 --protocol grpc --rated 2` | 1.71 (1.64 to 1.75); 1.76, +3% | 25,307; 24,490, −3% |
| `market --scale 0.055` | 2.95 (2.87 to 3.03); 2.31, **−22%** | 16,495; 16,495 |
| `dark-zone --scale 0.15` | 6.92 (6.46 to 7.19); 6.32, −9% | 44,370; 44,995 |

The likely cause of `market`'s miss shows in the counts of its neighbours in the fit. At `--scale 0.04` and `0.07`, real fronts woke thousands of times a second on threads of their own, and simulated ones
never got a thread. A gateway adds one after a single review at over 70%, which an uneven real host reaches at a lower average load. Given the real counts, the prices are within about 10% there.

## What it still lacks

- A turn is never preempted, and workers give way by [a fixed 4 ms](#how-workers-give-way).
- Helpers that share a loop's large reads and writes use idle cores, but nobody waits for them.
- Controllers take no core. Real ones took 0.7 in `market-short`.
- A refused call costs a front as much as an accepted one, which may be why far floods are harsher. A price for decoding would need a count of it.
- No proxy was measured or simulated.

## The first model

Cases whose loads were chosen for these prices still use them, as `flatPricedHosts` in `lab/sim`. Other entries' runs with `--cores` had them too.

**Problem.** On too few cores, the released build collapsed: `taskset -c 0-3 larkspur bench peak --scale 0.4` had 39 to 49% in time
([falling-behind.md](falling-behind.md)). The simulator gave 100%, because processing was free there. So the cure could be designed only
on real processes, where two runs of one binary differ by ten points.

**Choice.** With `sim --cores N`, each host is one of the simulator's lanes, with a queue for its cores. A process waits for a core, pays
for its turn, each read and each frame, and then makes its writes one by one. Its clock runs meanwhile. Workers doze and dispatchers space
their turns, as on real sockets, since those decide how many turns there are. Controllers and the cloud stay free: they take 0.1 of a core.

It is off by default, since the scenario format fixes a plain simulation at 0.5 ms a hop.

### The costs

From `bench peak --scale 0.1 --duration 12s` at `ea6c255`, on 4 cores of an AMD EPYC virtual machine. With `LARKSPUR_LOG_LEVEL=debug`
each process logs its counts. The dispatchers took 4.6 s for 24,000 turns, 257,000 reads, 182,000 writes and 1,021,000 frames.
I divided that by the shares of [an earlier profile](dispatch-cost.md). A worker takes 58 µs for a turn with one call.

| turn | a worker's turn | read | write | frame |
| --- | --- | --- | --- | --- |
| 25 µs | 43 µs | 2.5 µs | 10 µs | 1.5 µs |

Bytes have no cost of their own. Most simulated queries carry a size and no products, so a frame's cost includes the reference query's bytes.
Only 85% of a core is usable: in the overloaded real run, the four roles were charged 3.3 of 4 cores.

### Simulated beside real

`peak` for 12 s on one host, with the released policy. Cores are those of dispatchers, workers and load generators.

| scale, cores | run | in time | p99 | cores | overloaded, deadline-exceeded, late |
| --- | --- | --- | --- | --- | --- |
| 0.1, 4 | real | 99.98% | 57.3 ms | 0.38, 0.54, 0.26 | |
| | `sim` | 100% | 57.3 ms | 0.38, 0.57, 0.31 | |
| 0.4, 4 | real | 45.3% | 66.8 ms | 1.19, 1.29, 0.68 | 46, 4.8, 3.6% |
| | `sim --core-speed 0.85` | 47.2% | 72.3 ms | 1.21, 1.36, 0.74 | 47, 0.7, 4.7% |
| | `sim` | 59.4% | 64.6 ms | 1.14, 1.45, 0.68 | 36, 0.8, 4.0% |
| 0.3, 4 | real | 48.8% | 66.6 ms | 1.34, 1.27, 0.71 | |
| | `sim` | 99.99% | 57.4 ms | 0.93, 1.52, 0.65 | |
| 0.4, 3 | real, on an earlier day | 31 to 42% | | | |
| | `sim` | 0.07% | 126 ms | 1.10, 0.48, 0.54 | |

The first pair is what the costs were fitted to. Each real row of today is one run, and other programs shared those cores. That may be why the
run at scale 0.3 collapsed, and why the real collapse needs a core speed of 0.85 to match. I had no idle host to tell.

So the model shows the collapse and what feeds it, but the edge may be a quarter off, and far past the edge it is too harsh.
It has no caches, no TLS, no garbage collector, and one queue for all of a host's cores.

### How workers give way

On a crowded host, real workers have the lowest priority. These are at scale 0.4, before the 85% was added, with `--core-speed 0.85`.

| a worker lets others pass for | 4 cores | 3 cores |
| --- | --- | --- |
| no time | 56% | 0.06% |
| 3 ms | 60% | 35% |
| 10 ms | 53% | 5% |
| ever | 49% | not run; 0.08% on 4 cores at speed 0.75 |

My first guess was "for ever", which starves them. The kernel gives each such process a small weight, and hundreds of those add up to a
dispatcher's. I chose 4 ms. The last column doesn't vary smoothly: there a run either finds a level or loses everything.
