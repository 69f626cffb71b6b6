# Stock callers and real zones, on separate hosts

One host of 32 cores carries half of `peak` by unary gRPC, and has no real network to cut. That leaves two questions.

1. **Does `peak` hold at its full rate by unary gRPC?** An earlier release had 49.7% in time on such hosts, and the mark is 99%.
   The smallest cluster that can be compared with that run is the same one: 53 hosts of 8 cores.
2. **Does `dark-zone` hold with real zones, delay between them, and one of them cut off?** In the same run, does a saved change outlast a
   loss of power at a majority of the controllers? The scale is chosen to fit what the hosts' network carries.

The hosts are shared virtual machines, joined by tunnels in user space. Their processors differ by up to a factor of two, and every link used TLS.

## The peak by unary gRPC: no

These are single runs of `bench peak --duration 20s` at `e3b5e800`, in the order shown. There were 22 hosts for workers, and 3 of 4 cores for the control plane.
*Slow pings* is the share of the witness's round trips that took over 10 ms. The witness shares nothing with the cluster.

| run | dispatchers; generators on hosts | in time | cores busy; withheld | slow pings |
| --- | --- | --- | --- | --- |
| gRPC | 16; 36 on 12 | 87.8% | 112; 38 | 3.9% |
| **the Go client** | 16; 12 on 12 | 97.1% | 68; 32 | 3.0% |
| gRPC, planned for 15 ms of delay | 16; 36 on 12 | 84.0% | 108; 38 | 6.5% |
| gRPC for 150 s, so that the pool could adapt | 16; 36 on 12 | 88.7%, and 87.3% from 120 s | 108; 34 | 4.2% |
| gRPC | 16; 24 on 24 | 72.2% | 113; 41 | 3.8% |
| the same, with 50 machines in a process | 16; 24 on 24 | 75.7% | 105; 37 | 2.9% |
| gRPC | 16; 48 on 24 | 81.9% | 120; 54 | 7.7% |
| gRPC at scale 0.5 | 16; 24 on 24 | 95.9% | 80; 29 | 1.8% |
| gRPC | 28; 36 on 12 | 89.9% | 130; 45 | 3.9% |
| gRPC | 28; 48 on 12 | 89.1% | 141; 43 | 4.8% |

Every run broke promises 1 and 2 by late outcomes, and the first six were invalid for their hosts' stalls. No score was wrong, and no ID had two responses.

**The mark is missed, and these hosts couldn't have shown it.** Their hypervisors withheld 29 to 65 cores, where those of the earlier runs withheld 7 to 12. The Go client, which had 99.6% then, had 97.1%.
gRPC's gap to it has shrunk from 50 points to about 8. Its callers now make 0.4 writes a query.

**We guessed that the callers' tunnels were the limit,** since the slowest pings came from their hosts. Twice as many hosts for them did worse. Each pair of hosts has a tunnel of its own, so fewer calls then share a packet.

Most misses were answers that came late, so we also tried a wider margin. A gateway answers earlier by its connection's median round trip and a multiple of the spread, up to a cap (`gateway/trip.go`). These ran in turn, on the last layout but one:

| the spread's multiple; its cap; the whole margin's cap | in time | late | missed in the cell | refused | writes a query | cores withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 4; 16 ms; 25 ms | 82.8% | 5.1% | 10.2% | 1.4% | 2.3 | 58 |
| **2; 6 ms; 15 ms**, as built | 81.0% | 14.0% | 3.3% | 1.6% | 1.8 | 59 |
| 8; 24 ms; 30 ms | 78.7% | 0.6% | 15.3% | 5.4% | 2.7 | 65 |
| 4; 16 ms; 25 ms | 87.7% | 1.4% | 9.0% | 1.9% | 2.5 | 51 |

A wider margin turns late answers into missed ones, since the trip to the machines is as uneven as the trip to the callers. The gain is within the spread between runs, so the three constants stay.

## A real zone is cut off, and the controllers lose power: safe, but not in time

There were 24 hosts in three sites, with a round trip of 4 ms between sites and about 2 ms inside one. Each site had two hosts of 8 cores for dispatchers and registrars, two for callers and two for workers. Each controller had a host of its own.
`larkspur host --zone` was added for this, since a bench had placed nodes with no regard to their zones.

**The network carries little.** With all hosts sending at once, one TCP stream had 124 to 204 MB a second into a dispatcher's host, and 88 to 137 out of it. These runs of `dark-zone` had six dispatchers, 20 s and no fault:

| scale | MB a second for each dispatcher | in time |
| --- | --- | --- |
| 0.05 | 82 | 56.0% |
| 0.025 | 41 | 55.3% |
| **0.01** | 16 | 99.2% |
| 0.005 | 8 | 96.4% |

The last row is worse only because its hosts were slower in that minute. Three later starts at 0.01 had 75 to 99.6% in each 14 s before any fault. So these hosts don't keep promise 2 even in calm times.

The whole scenario was then played at 0.01, with seed 402, at `fe5282bb`. Beside the scenario's own `lose_zone`, the network really cut site b off from 120.2 s to 358.8 s.
At 426 s an operator cut the budget from $11 to $10.50. Within 0.7 s of the confirmation, **all five controllers lost power** and every unsynced write. They started again 8 s later.

| | result |
| --- | --- |
| 2,310,812 queries | no wrong score, no second response, and none without an outcome |
| the cut | It stood after the restart, and the surge was rented for within it, at $10.39 or less. Serving went on with no controller, at 99.4% in time |
| promises 3 and 4 | kept |
| promise 1 | Callers ended 527 queries themselves, and the checker excused all but 177. None of the four spells began with the loss of the zone or of power, but one began as the zone returned |
| promise 2 | broken before, during and after the faults |
| `lowest_answered_share` | 0.744, against 0.99 |
| `scored_share` | 0.909, against 0.93 |
| cores busy; withheld | 14; 8.5 |

The rating was back at the demand about 60 s after the loss. The controllers ran alone on their hosts, so the dispatchers still knew of the cut. A loss of power at every node wasn't tried.

**The first try ended at 241 s.** The bench gave up on a caller's host after 2 minutes of silence, though the host would have waited 5 for it. They now share one limit.
