# Why batches waited on the link

**The problem.** `bench fast` had 77 to 86% in time on a quiet 32-core host, and the median trip to a machine took 25 ms. At 60,000 a second it had 7 to 10%, so more load gave fewer answers. There were five causes.

The small runs below are on a shared host, where one binary gave 80 and 99% within a minute. Read them for their direction.

## 1. The host's congestion control

These hosts give every socket BBR. It paces a burst, and every 10 s it holds a connection to four packets for 200 ms. Reno had been tried twice, on small frames, and gained nothing ([event-loop](event-loop.md)).
Package `burst` now gives a socket Reno where it would get BBR. Hosts with CUBIC or DCTCP keep theirs. Reno does worse than BBR on a long path that loses packets, which wasn't measured.

| `bench fast` | BBR | Reno |
| --- | --- | --- |
| 12,000 a second on four cores: in time | 99.1, 95.8% | 100, 100% |
| the same: a trip's p99, in ms; the dispatchers' cores | 12.5, 44; 1.13, 1.19 | 6, 7; 0.98, 0.97 |
| 40,000 on 32 cores | 77, 86, 85% | 90.4, 93.5, 93.4% |

## 2. The simulated machine scored on its worker's loop

The loop was 75% busy, and two fifths of that went on scores. It read nothing meanwhile. Batches of a megabyte are now scored on another goroutine. One machine on twelve cores, one run each:

| a second | on the loop | aside, with three threads | aside, with five |
| --- | --- | --- | --- |
| 20,000 | 99.2% | 100% | 84.1%, with every hop slow |
| 28,000 | 85.8% | 97.1% | 99.1% |
| 35,000 | 88.5% | 93.5% | 80.6% |

With this and the next change, the whole of `fast` had 96.4, 94.6 and 90.0%.

## 3. Admission didn't see the link

The policy sent batches at the machine's pace, and they queued on the link. It then took the longer trips for a longer path, and sent earlier still.

| option | why, or why not |
| --- | --- |
| count the wait as the machine's own time | the leader would replace a sound machine, and a stall would look like throttling. Not built |
| infer a queue from the trips | a path that has become longer looks the same, and so does one large batch. Not built |
| bound the bytes in flight | queries would wait in the dispatcher instead, and still not be refused. Not built |
| **read the backlog before each wide batch** | if there always is one, the link never stood idle, and so what it carried is its rate |

**The invariant.** A link is limited only after it has been full for two spans of 10 ms, and the limit lifts once it isn't. The policy paces the machine's batches by it, and counts it in the cell's capacity.
The machine's reported speed and the cell's weight don't change. It costs one system call for each batch of 64 KiB, or up to four with strands.

In virtual time, one machine is offered 7,000 queries a second:

| the link carries | answered before | past their deadline before | answered now | past their deadline now |
| --- | --- | --- | --- | --- |
| 1,500 | 200 | 1,980 | 1,471 | 0 |
| 3,500 | 822 | 2,159 | 3,457 | 0 |
| 6,000 | 3,486 | 2,471 | 5,948 | 0 |

**Wrong guesses.** The first gauge took a stall's trickle for the link's rate, and was still far under it half a second later. Now a cut is at most a half, and under 100 Mbit counts as a stall.
We also took a backlog to be at the sender. A slow worker's sockets held up to 3.7 MB each, so a worker with strands now reports what it hasn't read. One without strands doesn't.

## 4 and 5. The pool dropped its buffers, and a full strand waited for two turns

At 2.5 GB a second, one stall takes more buffers than the 64 MiB that might lie idle. With 256 MiB, an overloaded dispatcher took 241 to 248 MB, and not 395 to 417. The pool now keeps more only while others are in use, up to 192 MiB for both.

A helper that filled a strand's socket gave it back to the loop, which watched it in one turn and wrote at the end of the next. Now the helper waits a millisecond for room, and the loop writes such a strand before its reads.

These two and the worker's report weren't timed apart. One machine at 16,000 a second on four cores went from 87.7 and 88.4% to 96.6 and 94.4%.

## What it came to

Three runs of 10 s on the quiet host had 99.3, 96.6 and 96.3% in time at 40,000 a second, and the median trip took 6 ms. **So the target of 99% is met in one run of three,** and the rating is now under 40,000.
The misses may be of the first half second, while the buffers are cold and the strands aren't dialled. That wasn't checked. At 55,000 a second, 27 to 39% were in time before the last two changes, and it wasn't run again.
