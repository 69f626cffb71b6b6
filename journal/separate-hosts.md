# The peak on separate hosts, and past it

**Problem.** The first run across hosts had 44% in time ([stalls.md](stalls.md)). The hosts are virtual machines with 2 to 4 cores, on
hypervisors with other guests, joined by tunnels in user space. Their processors differ by up to a factor of two. Every link uses TLS.

## How much one host carries

Two dispatchers, each on a 4-core host of its own, 12 to 20 s a run. A dispatcher's host spent about a core on the tunnel.

| queries a second each | setting | in time | 99th percentile of the gap between turns |
| --- | --- | --- | --- |
| 15,000 | | 99.7% | |
| 18,750 | | about 99% | 1.0–1.6 ms |
| 18,750 | pinned to a core; real-time priority; Reno | 99.8%; 99.9%; 99.8% | 0.8–4.0 ms |
| 30,000 | | 95.5, 74.9% | 5–30 ms |
| 30,000 | Reno; nice −19; real-time priority | 71.4%; 75.8%; 91.1% | 6–27; 4–23; 1–5 ms |

At 30,000 the dispatcher used 0.75 of a core, and waited for one behind the tunnel's threads. Real-time priority cured that, and the
delay moved into the tunnel. It needs root, so it isn't used. The runs below give each dispatcher 13,000 to 21,000 a second.

## Scale 1, on about 50 hosts

| step | in time | first second |
| --- | --- | --- |
| start | 97.2% | 88% |
| without the two weakest dispatcher hosts | 98.7% | 90% |
| other hosts; [strain](strain.md), each machine's own delay, fewer packets, workers at normal priority | 99.5, 99.6, 99.5, 99.3% | 98–99% |
| the final runs, of 60 s | 99.6, 99.7, 99.5% | 97–99% |

The third row changed several things at once, on a new set of hosts, so it doesn't say what each was worth. Within it, Reno, and
`SCHED_BATCH` for workers, made no difference that one run each could show.

## The stalls of 200 ms

Every run had a few moments in which clients ended hundreds of queries themselves, which breaks `1.local-outcome`.

- **Wrong guess: BBR's 200 ms probe of the round trip.** They came with Reno too.
- `ss` during one showed many of a generator host's connections unacknowledged in both directions for up to 400 ms, while a timer on that host ran on time.
- A UDP echo between the same hosts, apart from the product, was held for 100 to 970 ms in 12 different seconds of one ten-minute run.

So the network does stall, and a client then has no choice. I didn't match every local outcome to such a stall. Several fell near
1.5 s and 17 s, when the registrars' tables may be growing, so some may be ours. The checker stays strict, and these runs fail.

## Replacements that start together

`reclaim` lost a quarter of the answers in the seconds when 900 replacements booted, at 92 s and 471 s. Each worker host spent an extra
core-second on starting fifty processes. At scale 0.1 on 8 cores the same two moments broke promises 1 and 2, which probably explains two
stalls of 0.2 s that I had once left unexplained. Real machines boot on their own processors, so a host now starts later workers in turn.
Starting them early and holding them back would be truer to the catalog's `boot`, but the cloud would have to place a machine when it is rented.

In the next run those seconds had 93 to 98%. That run was worse overall (97.6% against 99.3%): two worker hosts of eighteen were short of CPU
for minutes. Their machines got shorter calls, and so more of them: 34,000 to 37,000 packets a second against 23,000. **The allowance for a slow
path feeds the same loop as the margins did**, when the cause is a shared host. Resting those machines instead would need the rating to follow.

## A million a second

130 hosts with about 490 cores were all that could be had, and five requests for hosts were refused. At 600,000 a second they had 99.2% in time.
At 999,000 they had 56.5%, and 66 to 83% in most of the later seconds.

- Worker hosts held 226 processes each, and used 2.2 to 3.0 of 4 cores. At scale 1 that many had used 1.5 to 2: with 47 dispatchers the tunnels batch less.
- All three registrars went silent together, several times in the first 6 s and again at 17 s, and 12% of queries ended `unavailable`.
  They grew to 960 MB. All see the same keys, so all need a larger table at the same moment, on pages that the hypervisor must first back.
  That is a suspicion, and wasn't profiled. Sizing the table from the rating, before the load, is the thing to try.
- The control plane had no trouble: 12,434 workers came up, and the controllers used 0.11 of a core.
