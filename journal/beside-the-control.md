# Beside the control, on separate hosts

One host of 32 cores can't carry `peak` by gRPC, since the callers alone would take 23 of them. It has no network to cut, and no power to lose. That leaves four questions.

1. Does `peak` by unary gRPC, at 75,000 a second, do as well as [the control](../docs/plain-stack.md)? Sixteen hosts are the fewest that keep each role on hosts of its own.
2. Does `market-short` hold on the same hosts, with a zone really cut off?
3. Does a loss of power at every node lose no saved cut, and give no second response?
4. Where does the time go at the full 300,000 a second, by the Go client and by gRPC, and what breaks first past that? This takes about 53 hosts.
5. On hosts that stall, which of the protections help, and which cost answers?

The hosts are shared virtual machines of 8 cores, or 4 for the control plane, joined by tunnels in user space. Their processors differ by up to a factor of two, their hypervisors withhold CPU by the minute, and every link has TLS. Of 16, four ran the callers, three the dispatchers and six the workers. Of 53, that was 16, 11 and 23.
The runs of larkspur at `d0f6c743` had a patch that acts only on shared machines. Shares are of the queries in time, from 5 s on, in runs of 20 s. No run had a wrong score or a second response.

## The control had to be mended first

As it was, it lost to larkspur by 55 points, which showed nothing. These runs are at 75,000 a second, and most are of 10 s.

| HAProxy's threads | each server's threads | in time | why |
| --- | --- | --- | --- |
| 2 | 8 | 1, 11% | The three HAProxies were full, on 5.7 cores |
| 4 | 8 | 36 to 72%, in 7 runs | The servers took 15 cores, or 200 µs a call |
| 4 | 4 | 94, 49, 42% | 10 to 11 cores. A host was starved in the last two |
| 2 to 6 | 1 or 2 | 58 to 83%, in 8 runs | Most had a starved host |
| **3** | **3** | 93, 96% | These two had HAProxy's buffers at 32 KB, and the second had Reno |

Smaller buffers and Reno showed no gain beyond the noise, and weren't kept. **Twice as many load generators, at the same load, took both stacks down to 61 to 66%.** So the packets through the tunnels set the limit here, for either.

## At `21d73ed4`, on 16 hosts

`peak` by gRPC had 56, 81, 65, 96, 96, 94 and 97%. The Go client had 94%.

| when | what was missed, and why |
| --- | --- |
| 56 to 81% | Mostly refusals. The first loop was 63 to 71% busy, and its gate refused up to 13%, with 1.45 of the host's 8 cores in use. Batches fell from 33 to 19 ms, which added writes |
| 94 to 97% | A third each were refused, late and expired. The machines were 93 to 98% busy on batches of 24 ms, since [the pool wasn't rated for the way to the callers](bugs/stock-callers-delay-unrated.md) |

Six dispatchers in place of three had 93%, and a pool planned for 8 ms of delay had 93%.

## At `d0f6c743`, on 16 other hosts

These were worse: their hypervisors withheld 10 to 19 cores, against 26 to 33 that were busy. The runs alternated, in the order of the columns. Two of today's and one of the release's were invalid, for their hosts' stalls.

| | 1 | 2 | 3 | 4 | 5 | 6 | median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the control | 69.8 | 80.5 | 54.0 | 67.4 | 68.8 | 60.3 | 68.1% |
| **larkspur by gRPC** | 91.3 | 81.1 | 70.7 | 90.0 | 78.8 | | **81.1%** |
| release `ad381864` | 66.8 | | 69.9 | | 69.0 | | 69.0% |

The dispatchers took 3.4 to 3.7 cores, and the HAProxies 4.2 to 5.6. Their first loops were 50 to 55% busy, and in the four runs whose causes we read, the gate refused 0.1% at most. What is left is trips to starved worker hosts, and the backlog of a pool that has lost those.
The control never reached 99% at this load, so these hosts couldn't show whether larkspur would.

## A zone is cut off

`market-short --scale 0.01` ran whole, and the network really cut off zone b's five hosts from 19.8 to 108 s. At `21d73ed4` its worst 10 s had 94.4% answered, where the control had 97.1% in calm.
That window was before the cut, on a starved host. While the zone was away, each 10 s had 95.4 to 99.1%.

**The rest isn't the hosts' doing.** While the zone is away, 2 to 3% are refused. `sim` showed the same with no delay at all, and [it is still open](bugs/refused-among-whole-lists.md).

A second run, at `d0f6c743` with that entry's patch, had 97.0 to 99.2% in each 10 s while the zone was away, beside the control's 99.2 and 99.9%. Its worst 10 s had 90.4%, in the surge, on starved hosts.

## Every node loses power

`peak --scale 0.05` ran by gRPC, with a tenth of the IDs sent again after 4 s. An operator cut the budget from $32.50 to $26. Within 0.7 s of the confirmation, all 12 hosts but the callers' lost power and every unsynced write. They came back 7 s later, with new boot IDs.

| | result |
| --- | --- |
| 1,349,888 queries, and 119,372 second copies | no wrong score, no second response, and none without an outcome |
| the cut | It stood, and the replacements were rented within it, for $25.98. Promises 3 and 4 were kept |
| the registrars | They voted again by themselves |
| 186 more IDs, answered before the loss, and sent by a new client about 35 s later | 169 were duplicates. The 17 of the last 0.6 s were [forgotten](../docs/ids.md#silent-gateways-and-proxies), and were refused as new queries. They weren't copies, being outside the ID window |
| serving | Nothing was answered for 54 s. The simulated machines were lost with their hosts, and their replacements had to boot |

It was played again at `87de688c`, whose registrars store their IDs anew, on 8 smaller hosts. The cut stood, none of 102,949 second copies got a second response, and all 169 other IDs were duplicates.
A dispatcher's host had 46% of its CPU withheld, so that run was invalid for its stalls, and 27 queries had no outcome within twice their deadline.

## The full size, on 53 hosts

These hosts were far worse: their hypervisors withheld 25 to 50 cores, against 64 to 103 that were busy. The build is `fde1630a`. [The table](where-the-time-goes.md) has the hops.

| run | in time | what broke |
| --- | --- | --- |
| the Go client | 87, 85% | Starved worker hosts. Up to 22 hosts had a third of their CPU withheld |
| gRPC | 67, 69, 58% | The same, and the starved hosts of callers and dispatchers. Batches fell to 18 ms |
| gRPC for 130 s, from 90 s | 84% | The leader had rented up to the budget. Single spells of 5 s had 70 to 96% |
| the control, with 3 threads; with 6 | 1, 4%; 3% | Its HAProxies took 31 to 38 cores, where the dispatchers took 14. **It is no control at this size** |
| the Go client at 600,000 a second | 62% | Five hosts had two dispatchers each. Trips queued, and the cells parked machines and refused a third |
| the Go client at 1,000,000 | 11% | Two or three dispatchers on each host parked nearly everything. The registrars' loops were 83% busy, and 29% of the queries got no ID in time |

## Which protections help

Runs differ by 10 points, which hides any one setting. So a trial build switched eight settings at random every 3 s, in all dispatchers at once, within one long run. A least-squares fit gave each one's effect, without the first second of each spell.
The figures are points in time, with one standard error. The pools were planned for the delay, or had adapted to it. A setting that acts slowly shows less than its whole effect.

| change | 53 hosts, gRPC, 78% | 53 hosts, Go client, 87% | 16 hosts, gRPC, 97% |
| --- | --- | --- | --- |
| no machine is ejected | −3.9 ± 2.2 | −4.7 ± 2.1 | |
| no machine is parked | 0.0 ± 2.0 | −1.5 ± 1.9 | |
| no dispatcher ejects itself | +1.4 ± 2.0 | +1.9 ± 1.7 | −0.2 ± 0.7 |
| the host's gate refuses nothing | +3.3 ± 2.1 | −2.0 ± 1.8 | −0.4 ± 0.7 |
| hedging stays on, however busy the hosts | +1.3 ± 2.1 | +0.4 ± 1.9 | −0.6 ± 0.7 |
| turns aren't spaced out on busy hosts | +2.8 ± 2.1 | −6.5 ± 2.0 | +0.8 ± 0.7 |
| the way back is at most 10 ms, not 15 | +1.5 ± 2.0 | | |
| it is at most 20 ms | | | −0.8 ± 0.7 |
| busy hosts get a margin of a quarter, not a tenth | **+3.8 ± 2.0** | **+3.9 ± 1.7** | +0.2 ± 0.7 |
| that, only while machines are spare and the CPU isn't exhausted | | | −0.1 ± 0.7 |

**Wrong guesses.** We expected that parking and self-ejection made the bad runs worse, since they appear in all of them, and that hedging and a longer way back would help. None of that showed.

Only the wider margin gained twice, and only on hosts that no setting brings near 99%. It [loses on one full host](margin-and-cpu.md). The [form that avoids that](spare-margin.patch) gained 0 to 0.6 points in `sim` on `rough`, `bad-hosts` and `crowded`, and nothing on 16 hosts, so it wasn't kept. It wasn't tried on 53.

## What stands in the way

Once the pool has adapted, spells of 5 s on 16 hosts have 97 to 99.97% in time, and most have 99%. In that run of 300 s, one spell of 40 s had 91%. Its misses were mostly on the trip, and one of the six worker hosts had half of its CPU withheld over the run.
A sixth of the machines is more than the pool can spare, so ejecting them only turns late answers into refusals. More reserve would cure that, at its price.
