# What work costs in the simulator

**Problem.** On too few cores, the released build collapsed: `taskset -c 0-3 larkspur bench peak --scale 0.4` had 39 to 49% in time
([falling-behind.md](falling-behind.md)). The simulator gave 100%, because processing was free there. So the cure could be designed only
on real processes, where two runs of one binary differ by ten points.

**Choice.** With `sim --cores N`, each host is one of the simulator's lanes, with a queue for its cores. A process waits for a core, pays
for its turn, each read and each frame, and then makes its writes one by one. Its clock runs meanwhile. Workers doze and dispatchers space
their turns, as on real sockets, since those decide how many turns there are. Controllers and the cloud stay free: they take 0.1 of a core.

It is off by default, since the scenario format fixes a plain simulation at 0.5 ms a hop.

## The costs

From `bench peak --scale 0.1 --duration 12s` at `ea6c255`, on 4 cores of an AMD EPYC virtual machine. With `LARKSPUR_LOG_LEVEL=debug`
each process logs its counts. The dispatchers took 4.6 s for 24,000 turns, 257,000 reads, 182,000 writes and 1,021,000 frames.
I divided that by the shares of [an earlier profile](dispatch-cost.md). A worker takes 58 µs for a turn with one call.

| turn | a worker's turn | read | write | frame |
| --- | --- | --- | --- | --- |
| 25 µs | 43 µs | 2.5 µs | 10 µs | 1.5 µs |

Bytes have no cost of their own. Most simulated queries carry a size and no products, so a frame's cost includes the reference query's bytes.
Only 85% of a core is usable: in the overloaded real run, the four roles were charged 3.3 of 4 cores.

## Simulated beside real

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

## How workers give way

On a crowded host, real workers have the lowest priority. These are at scale 0.4, before the 85% was added, with `--core-speed 0.85`.

| a worker lets others pass for | 4 cores | 3 cores |
| --- | --- | --- |
| no time | 56% | 0.06% |
| 3 ms | 60% | 35% |
| 10 ms | 53% | 5% |
| ever | 49% | not run; 0.08% on 4 cores at speed 0.75 |

My first guess was "for ever", which starves them. The kernel gives each such process a small weight, and hundreds of those add up to a
dispatcher's. I chose 4 ms. The last column doesn't vary smoothly: there a run either finds a level or loses everything.
