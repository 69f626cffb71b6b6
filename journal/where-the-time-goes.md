# Where the time goes

Every figure here is from the report of one command, which prints the same tables without `--json`:

    larkspur bench peak --duration 20s
    larkspur bench peak --duration 20s --scale 0.5 --protocol grpc
    larkspur bench market --duration 20s --scale 0.1

## On one host, at `21d73ed4`

The host has 32 cores and no other work. Each command ran twice, in turn. The table has the second run, with the first in brackets. The hypervisor withheld under 0.1 cores in the second runs, and 0.9, 0.4 and 0.1 in the first. One host carries no more of the last two, since their callers take 75 and 180 µs a query.

| | `peak`, full size | `peak` by gRPC, half | `market`, a tenth |
| --- | --- | --- | --- |
| queries a second | 300,000 | 150,000 | 30,000 |
| in time | 99.98% (99.91) | **98.96% (96.31)** | 100% (100) |
| $ a billion, all-in | 500.3 (501.5) | 511.6 (523.2) | 471.4 (471.8) |
| its limit | 469 | 469 | 405 |
| latency in ms: median, p99, last | 50.2, 54.4, 70 | 48.3, 56.7, 110 | 27.9, 49.0, 59 |
| **each hop in ms: median, p90, p99, last** | | | |
| to the dispatcher | 2.5, 3.5, 4.5, 14 | 4, 4, 8, 64 | 1, 2, 4, 8 |
| queue | 0.5, 1.1, 3.0, 9 | 1, 2, 16, 64 | 2, 8, 16, 48 |
| ID | 0, 0, 0, 1.8 | under 1 | under 1 |
| trip to the machine and back | 1.9, 2.6, 3.3, 20 | 2, 4, 8, 128 | 1, 2, 4, 24 |
| model | 44, 46, 48, 56 | 48, 48, 48, 128 | 24, 48, 48, 48 |
| way back | 3.0, 4.0, 5.0, 15 | 2, 4, 8, 32 | 2, 4, 8, 16 |
| **machines** | | | |
| steady ones: computing; waiting for a batch | 100%; 0% | 98.8%; 1.2% | 97.9%; 2.1% |
| burstable ones: computing; resting or waiting | 74.5%; 25.5% | 75.3%; 24.7% | 77.9%; 22.1% |
| mean batch | 40 ms | 33 ms | 19 ms |
| **dispatchers** | 9 | 6 | 6 |
| cores: computing; in the kernel; awaiting a core | 2.23; 1.91; 0.08 | 5.10; 1.77; 0.42 | 2.93; 2.11; 0.68 |
| CPU for a query | 13.8 µs | 45.8 µs | 168 µs |
| first loop: at work; waiting for a socket or a timer | 44%; 56% | 54%; 46% | 41%; 59% |
| disk | none | none | none |
| queries passed to another cell | none | 6% | 42% |
| **three registrars** | | | |
| cores: computing; in the kernel; awaiting a core | 0.63; 0.48; 0.21 | 0.43; 0.25; 0.27 | 0.21; 0.22; 0.45 |
| loop: at work; waiting for IDs | 26%; 74% | 14%; 86% | 8%; 92% |
| disk, which no query waits for | 16 MB/s | 8 MB/s | 1.7 MB/s |
| **why the slowest were slowest** | The slowest 1% spent 4.2 ms more in the model than the mean, 0.9 more on the way back and 0.5 more on the trip. Of 957 misses, 553 were on the trip and 296 on the way back | The dispatchers refused 5,686 for their backlog and 4,274 for want of room, and 5,062 were late on the trip and 4,344 on the way in | None missed. The longest waits are in the queue, for a machine that holds the model |

- **The limit of the cost** is the [floor](../docs/planner.md#limit-and-floor): the cheapest machines, always busy, on the longest batches that the deadline allows.
- **Latency has no limit of its own.** It is spent on purpose, since a longer batch is a cheaper one. What is lost is the time outside the model: 7.3 of 50 ms in `peak`, where an idle cluster adds 0.9 ms to a direct call. Frames are held on each hop, to share a write.
- **Stock callers get no timings,** so their hops are from the dispatchers' metrics, and are rounded up to those buckets: 33 ms reads as 48.
- **Computing** is a role's user time, and **the kernel** its system time, which on loopback includes delivering what it sends. **Awaiting a core** is from the scheduler's own counts. A machine's share is the time of its batches, weighted by price, over the bill.
- **Queries passed on** are counted from the frames that first loops received, at two for each.

### The three largest gaps

1. **A stock query costs a dispatcher 3.3 times the CPU of the Go client's,** and the first loop is over half busy at the planner's load. That is where `peak` by gRPC loses its 1 to 4%.
2. **`market` costs 168 µs a query.** Two queries in five cross two dispatchers, and a batch holds 1.5 queries.
3. **The machines are within 7% of their limit** in `peak`, and 16% in `market`. They wait for almost nothing, so what is left there is the length of the batches.

## On 53 separate hosts, at `fde1630a`

`peak` at its full size, on [shared hosts](beside-the-control.md#the-full-size-on-53-hosts) whose hypervisors withheld 25 to 47 cores. The table has the second of two runs, with the first in brackets.

| | by the Go client | by gRPC |
| --- | --- | --- |
| in time | 88.0% (86.6) | 72.0% (68.3) |
| $ a billion, all-in, against a limit of 469 | 597 (658) | 792 (837) |
| latency in ms: median, p99, last | 50.6, 67.6, 108 | 48.3, 84.0, 202 |
| **each hop in ms: median, p90, p99, last** | | |
| to the dispatcher | 4.3, 8, 18, 80 | 4, 16, 32, 128 |
| queue | 0.9, 6.5, 17, 62 | 1, 8, 24, 64 |
| ID | 0, 0, 14, 62 | under 1 |
| trip to the machine and back | 4.8, 10, 25, 288 | 8, 16, 64, 512 |
| model | 36, 40, 44, 76 | 32, 48, 48, 64 |
| way back | 4, 7, 13.5, 46 | 2, 8, 16, 32 |
| machines computing: steady; burstable | 89%; 68% | 74%; 61% |
| mean batch | 30 ms | 20 ms |
| dispatchers' cores: computing; in the kernel; awaiting a core | 4.7; 1.9; 0.9 | 10.3; 3.5; 2.9 |
| their first loops at work | 46% of 9 | 52% of 11 |
| registrars' cores: computing; in the kernel; awaiting a core | 0.7; 0.4; 0.2 | 0.7; 0.5; 0.4 |
| their loops at work; disk | 24%; 17 MB/s | 28%; 16 MB/s |
| the witness's pings over 10 ms | 2.2% | 10.1% |
| **why the slowest were slowest** | The slowest 1% spent 14 ms more on the trip than the mean, and 10 more on the way back. 19 hosts were starved | 11 hosts were starved. The dispatchers refused 8% for their backlog and 5% for want of room, and 5% were late on the trip |

Here the machines do wait: for batches that are held up on the way, or because they were ejected or parked. No role is short of cores on average. The time goes to hosts that stand still, and to the tunnels, which double each hop.

## On one host again, at `e1a26b6e`

The method is that of the first table, on another host of that kind. So small differences between the tables may be the hosts'. The hypervisor withheld 0.3 and 0.4 cores in the runs by gRPC, and under 0.1 in the others.

| | `peak`, full size | `peak` by gRPC, half | `market`, a tenth |
| --- | --- | --- | --- |
| in time | 99.99% (99.95) | **99.28% (98.72)** | 99.99% (99.99) |
| $ a billion, all-in; its limit | 500.3 (501.2); 469 | 513.1 (518.1); 469 | 473.7 (472.2); 405 |
| latency in ms: median, p99, last | 50.3, 54.7, 68 | 48.2, 58.1, 98 | 31.4, 50.9, 59 |
| **each hop in ms: median, p90, p99, last** | | | |
| to the dispatcher | 2.5, 3.5, 4.5, 11.5 | 4, 8, 8, 24 | 2, 4, 8, 16 |
| queue | 0.5, 1.1, 3.1, 10 | 1, 1, 8, 48 | 4, 8, 16, 32 |
| ID | 0, 0, 0, 2.8 | under 1 | under 1 |
| trip to the machine and back | 1.9, 2.6, 3.3, 19 | 4, 8, 16, 48 | 2, 4, 4, 16 |
| model | 44, 46, 48, 56 | 48, 48, 48, 64 | 24, 48, 48, 48 |
| way back | 3.0, 4.3, 5.0, 15.5 | 2, 4, 8, 16 | 2, 4, 8, 16 |
| machines computing: steady; burstable | 99.9%; 74.1% | 98.0%; 76.8% | 96.8%; 78.4% |
| mean batch | 40 ms | 32 ms | 18 ms |
| dispatchers' cores: computing; in the kernel; awaiting a core | 2.32; 2.06; 0.09 | 4.91; 2.05; 1.23 | 2.48; 1.53; 0.86 |
| their CPU for a query | 14.6 µs | 46.4 µs | **134 µs** |
| their first loops at work | 47% | 47% | 34% |
| queries passed to another cell | none | 7% | **8%** |
| registrars' cores: computing; in the kernel; awaiting a core | 0.58; 0.43; 0.21 | 0.41; 0.27; 0.40 | 0.20; 0.19; 0.46 |
| their loops at work; disk | 21%; 16 MB/s | 15%; 8 MB/s | 6%; 1.7 MB/s |
| **why the slowest were slowest** | The slowest 1% spent 4.3 ms more in the model than the mean, 1.0 more on the way back and 0.6 more on the trip | 16,059 answers were late at their callers, of which the dispatchers saw under a third. Refusals fell to 2,337 | 52 were cut short |

`market` gained most: a fifth less CPU, since few queries now cross two dispatchers. `peak` by gRPC refuses less, but its CPU for a query is unchanged, and its trips fall in the next bucket up. Both of its runs still broke promise 2, with 25 of the host's 32 cores busy, half of them for the callers.

## Two stages on one host, at `bfff9188`

`bench two-stage --scale 0.5 --duration 15s`, the last of [three runs](pipelines.md#why-bench-two-stage-had-30-in-time). The other scenarios' tables were not made again.

| | |
| --- | --- |
| queries a second; in time and in full | 150,000; 99.83% |
| $ a billion, for the machines | 438.6, where the planned pools are rated for 85 to 87% of their limits |
| latency in ms: median, p99 | 40.1, 50.2 |
| machines computing; mean batch | 92.6%; 10.5 ms |
| 16 dispatchers' cores: computing; in the kernel; awaiting a core | 7.3; 2.6; 1.5 |
| their CPU for a query; their loops at work | 66 µs; 51% |
| five generators' cores: computing; in the kernel | 3.2; 0.8 |
| the host's busy cores | 17.8 |
| **why queries were missed** | 3,281 were refused for a backlog, and about 550 ended late |

**What stands in the way** is the host: half of the load takes 18 of its 32 cores. The dispatchers have 56% of that, and nothing in their profile is over a fifth.

## The peak and the flood on one host, at `ce96a12a`

The host is an AMD EPYC virtual machine with 32 cores and no other work. The flood is `overload`'s three times the rating, played by itself:

    larkspur bench overload --rated 3 --duration 10s

Each ran three times. The flood's column has the second run, and the first and third in brackets. For `peak` the hypervisor withheld 0.94 cores in the first run, and 0.01 in the others. Only that first run's hops were kept, so the quiet ones are still those of `e1a26b6e`, whose latency and CPU they match.

| | `peak`, quiet | `peak`, with 0.94 cores withheld | the flood |
| --- | --- | --- | --- |
| offered a second | 300,000 | 300,000 | 900,000 |
| in time | 99.998%, 99.999% | 96.3% | **78% of the rating** (77, 97) |
| $ a billion, all-in; its limit | 500.2; 469 | 527.1; 469 | 640.6 (650.1, 515.8); 469 |
| latency in ms: median, p99, last | 50.3, 54.5, 66 | 50.2, 63.6, 107 | 50.5, 76.2, 116 |
| **each hop in ms: median, p90, p99, last** | | | |
| to the dispatcher | | 2.6, 3.9, 13, 52 | 3, 9, 23, 68 |
| queue | | 0.5, 1.4, 7.5, 80 | 2.9, 9.5, 22, 88 |
| ID | | 0, 0, 2.8, 58 | 3.4, 17, 58, 88 |
| trip to the machine and back | | 2, 3, 20, 168 | 3.2, 13, 31, 84 |
| model | | 44, 46, 48, 76 | 38, 44, 46, 58 |
| way back | | 3, 4.5, 8, 38 | 2.9, 5.8, 11.5, 42 |
| machines computing: steady; burstable | | 97%; 73% | 94%; 67% |
| **cores: computing; in the kernel; awaiting a core** | | | |
| nine dispatchers | 3.9 to 4.1 in all | 2.7; 2.3; 0.6 | 5.3; 3.5; **4.6** |
| three registrars | 0.8 in all | 0.6; 0.4; 0.3 | 1.3; 0.5; **1.6** |
| the bench's generators | 2.3 in all | 1.9; 0.8; 0.1 | 4.3; 1.8; **3.2** |
| the bench's workers | 7.5 to 7.8 in all | 4.3; 4.4; not read | 3.5; 3.9; not read |
| the host's busy cores | 14.5 | 16.8 | 23.8 |
| loops at work: dispatchers'; registrars' | | 50%; 20% | 78%; 57% |
| the registrars' disk, which no query waits for | | 16 MB/s | 51 MB/s |
| **why the slowest were slowest** | | 13 ms more on the trip than the mean, and 8 more on the way back | 21 ms more on the trip. Beside 5.7 million refusals, 298,000 missed on the trip, 278,000 for their ID, and 274,000 were ended by their clients |

The flood's limit is the rating, since the machines are the same. **No role is full on average, and yet all three wait for cores,** 9.4 between them, while 8 are idle. So the work comes in bursts, which a host that is three quarters full can't absorb. The flood adds 4.7 cores to the dispatchers, 3.8 to the generators and 1 to the registrars, for 600,000 refusals a second: 16 µs each, where an answer takes 48.

## The same after the changes for floods, at `70cc1067`

The commands and the kind of host are the same. `peak` has its last run, with its first in brackets. The flood has the last of two runs, with the other in brackets. The hypervisor withheld 0.12 cores in `peak`'s first run, and 0.01 in the rest.

| | `peak` | the flood |
| --- | --- | --- |
| in time | 99.995% (99.973) | **112% of the rating** (112) |
| $ a billion, all-in; its limit | 500.2 (500.4); 469 | 446.9 (447.8); none, since it is above the rating |
| latency in ms: median, p99, last | 50.2, 54.6, 69 | 52.4, 56.9, 81 |
| **each hop in ms: median, p90, p99, last** | | |
| to the dispatcher | 2.4, 3.5, 4.5, 12 | 1.7, 2.5, 3.8, 25 |
| queue | 0.5, 1.1, 3.1, 8 | 3.1, 6, 11, 62 |
| ID | 0, 0, 0, 2 | 0, 2.8, 4.2, 14 |
| trip to the machine and back | 1.8, 2.6, 3.1, 14 | 1.8, 2.4, 3.9, 20 |
| model | 44, 46, 48, 54 | 44, 46, 48, 54 |
| way back | 3, 4, 5, 10 | 2, 3.4, 4, 21 |
| machines computing: steady; burstable | 99.8%; 74% | 100%; 80% |
| **cores: computing; in the kernel; awaiting a core** | | |
| nine dispatchers | 2.2; 1.9; 0.1 | 3.3; 2.5; **0.1** |
| three registrars | 0.6; 0.3; 0.2 | 1.1; 0.5; 0.5 |
| the bench's generators | 1.6; 0.7; 0.1 | 2.9; 1.4; 0.3 |
| the bench's workers | 3.8; 3.8; not read | 1.6; 1.6; not read |
| the host's busy cores | 14.4 | 14.3 |
| loops at work: dispatchers'; registrars' | 43%; 20% | 60%; 43% |
| the registrars' disk | 16 MB/s | 49 MB/s |
| **why the slowest were slowest** | 4.7 ms more in the model than the mean. 305 of 6 million missed | 4.4 ms more on the trip, and 2.5 more in the queue. Beside 5.6 million refusals, 15,000 missed on the trip |

The flood now takes no more of the host than the peak does. Of the 9.5 cores saved, the product's are 3.2, and the bench's 6. Played by itself from a cold start, it still breaks `2.shedding` in both runs. After 30 s of load, as `overload` has it, it keeps every promise.

**What stands in the way in `peak`** is unchanged. The machines are always at work, so its 6.5% over the floor are the reserve and the length of the batches. Nothing was tried for $490, which would take a third of that. `overload` has $489.7, since it runs the pool past its rating.
