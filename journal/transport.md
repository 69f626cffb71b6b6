# Wide frames, on all of the cores

**Problem.** With features, a dispatcher relayed about 1 GB a second, however many cores it had. One goroutine read, copied, encrypted and wrote every byte, and a frame's body was
valid only during the call, so every role copied it again. A very fast machine got 2 to 3% of the work that it could do. An idle cluster added 3 ms to a 1.3 ms model.

All figures are from a shared 32-core AMD EPYC virtual machine, on loopback, at 128 features and 244 products (126 KB), unless they say otherwise. Other work kept its load at 20 to 100,
and one binary's speed varied by 1.7 times within a minute. [What the noise did](#measuring-on-a-busy-host) is below.

## The roofline

One core relays 2.6 GB a second with bare reads and writes, which is 48 µs a query. Two passes of AES make it 111 µs under TLS. So the transport can only stop copying, and use more cores.
On one core the kernel's sends and receives are now 87% of a dispatcher's profile by the Go client, and `memmove` is 1%. By gRPC on four cores they are 65% and 11%.
A send costs nearly three times a receive: it copies from memory that has gone cold, clears fresh pages, and on loopback runs the peer's TCP too.

## What was chosen

| part | invariant | cost |
| --- | --- | --- |
| `payload` | A buffer is reused only after its last reference is released. A stale reference panics, since each carries its buffer's life | 40 bytes a reference. Up to 64 MiB of large buffers lie idle |
| frames under 8 KiB | They are copied, and `node.Begin` and `node.Hold` hide the choice, so roles have one path | one cached copy |
| `frame.Assembler` | Lengths alone buy at most 64 MiB for a whole loop. Past that, a buffer is at most twice what has arrived. All unfinished frames stay under 256 MiB, as before | past 64 MiB a frame is copied as it grows |
| the crew | Each half of a connection belongs to the loop or to one chore. Reads end within their turn, and whatever asks about writes waits for them | a wake-up for each 384 KiB that waits |
| strands | A worker's extra sockets carry one ordered stream | one more small write for each long frame |
| the pace | It grows with the measured load, and is never longer than a megabyte takes | none |

`node.Conn` gained no methods. A dozen wrappers in tests override `Reserve`, and new methods would have gone past them in silence. A `Conn` that can't gather gets a copy.

Under TLS a byte is copied four times in user space, two of them inside `crypto/tls`, all in the cache but the last. Records are sealed 256 KiB at a time just before their write, so a slow peer's backlog stays shared plaintext.

## Ways to use more cores

The proposal was I/O loops that own the sockets, and read ahead of the role. But the rules for IDs rest on the turn's order: every frame that has reached the host is delivered before a timer judges
the peer silent, and `Drain`, `Progress` and `Undelivered` are exact. I/O loops would need a barrier for each. So the first design kept the one epoll set, and lent single reads and writes to helpers.
Commit `e5db2e8c` has the others, behind `TRIAL_` variables. `BenchmarkRelay` is a dispatcher without a policy. One core gave 2.04 GB/s, and 0.83 under TLS. On four, two runs each:

| design | GB/s | under TLS | µs a query |
| --- | --- | --- | --- |
| a turn waits for its reads and its writes | 3.6, 3.5 | 1.6, 1.8 | 79, 71 |
| writes end by the next turn's timers | 3.8, 3.1 | 1.9, 1.8 | 71, 78 |
| the same, and helpers and the loop spin for work | 4.2, 4.5 | 2.1, 2.1 | 93, 87 |
| the same without spinning, and a helper for each 64 KiB | 3.7, 4.2 | 1.8, 2.1 | 76, 66 |
| reads and writes both outlast the turn, as on I/O loops | 3.7, 4.6 | 2.0, 2.3 | 80, 72 |

With the cores to themselves, the second, the last, and the second with spinning helpers gave 5.0, 4.8 and 5.0. **Reading ahead gained nothing that was worth the turn's order.** That trial keeps one epoll set; a set for each I/O loop wasn't built.

Small frames were tried as chores too, with 2 KB queries and 100 machines. That relayed 1.4 times as many, at 39 to 42 µs each and not 25 to 26. So only frames with shared pieces, and connections that bring mostly large frames, become chores.

**The relay misled me.** Its writes are all alike. A real policy sends one machine 5 MB at once, and the loop sat in that write while three helpers had nothing to read. Each of the next changes was measured by itself, on a real dispatcher with four cores, by the Go client:

| change | thousands a second | cores used |
| --- | --- | --- |
| writes end by the next turn's timers | 21 | 2.2 |
| **a write goes on across turns, a megabyte at a time**, and later frames join it | 28 | 2.5 |
| **the pace is at most the time of a megabyte** | 42 to 50 | 3.5 to 3.8 |

I hadn't suspected the pace. A turn came every 2.4 ms and read 1.25 MB from each of eight callers, which is 4 GB a second at most.

## What it came to

`tools/haproxy-compare --features 128 --machines 16`, with `--open 150` on one core and `--cores 4 --open 600` on four (80 and 280 under TLS), at real-time priority. The old loop is that of `a40d362b` under the same roles, so the difference is the transport's alone. In GB/s:

| | one core | four cores | ratio |
| --- | --- | --- | --- |
| Go client, old loop | 1.25, 1.15, 1.26 | 1.43, 1.15, 1.53 | 1.1, 1.0, 1.2 |
| **Go client** | 1.61, 2.52, 1.44 | 5.27, 6.51, 5.33 | 3.3, 2.6, 3.7 |
| gRPC, old loop | 0.99, 1.00, 1.00 | 1.88, 1.73, 2.61 | 1.9, 1.7, 2.6 |
| **gRPC** | 1.18, 1.83, 1.02 | 3.74, 4.71, 4.03 | 3.2, 2.6, 4.0 |
| Go client, TLS | 0.93, 0.71, 0.82 | 2.80, 2.77, 2.46 | 3.0, 3.9, 3.0 |
| gRPC, TLS | 0.63, 0.68, 0.54 | 2.27, 2.25, 2.37 | 3.6, 3.3, 4.4 |

The highest ratios come from slow runs on one core. **The quietest pair gave 2.6, which misses the target of 3.** It used 3.7 cores, but a query cost 72 µs and not 48. Four times as many bytes are then in flight, and I take it that they no longer fit in the cache.

Small queries first cost 2% more. Three clusters of `bench peak --scale 0.08 --dispatchers 1` ran side by side, three times. The dispatcher's cores were 0.366, 0.325 and 0.363 for release 0.4.0, 0.367, 0.350 and 0.378 with the old loop,
and 0.365, 0.336 and 0.370 now. The last change was to count a sole reference without a locked instruction, and to move what only chores need out of a connection.

## One very fast machine

`bench fast` offers each of two machines 2.5 GB a second. One socket carried about 1.8, since one core must copy into it.

| change | in time at 40,000 a second |
| --- | --- |
| one socket | 25% |
| a heavy connection doesn't doze | 25%; 42% at real-time priority, and there 100% at 30,000 |
| three more sockets, each taking whole frames | 84%; 97% at real-time priority |
| three threads for the simulated machine, whose one was 90% busy | 91%; 98% at real-time priority |

Other runs of the last gave 60 to 94%, the worst with the host's load over 70. There, helpers that spin for 300 µs before they end gave 51, 63 and 65% against 73, 60 and 77%; the commit "Try helpers that spin for more work before they end" has them.
All these had 16 cores, of which the cluster used 11 to 13, and shared them. **The target of 99% was not shown.** Dozing was my first guess, and gained nothing that I could measure. The rule stays, since a dozing socket can't take a frame that is larger than its buffer.

Strands belong to `netloop`, so the roles and the simulator see one connection. A worker asks for them once it has had 32 MiB in 100 ms, and so most never do. A dispatcher with one core offers none, since the markers would only cost it writes.

## The pace

A loop waited out its pace whatever its load, and a dispatcher chose that pace by its cell's capacity. The dispatcher still tells the policy of that gap, so the margins are unchanged. But the loop counts its own events every 10 ms,
and keeps none of the pace under 5,000 a second, and all of it from 8,000. The median that an idle cluster adds to a direct call, in ms, three runs:

| | Go client | gRPC |
| --- | --- | --- |
| old loop | 1.53, 2.17, 1.58 | 1.96, 2.42, 1.93 |
| now | 0.87, 1.62, 0.82 | 1.06, 1.86, 1.06 |

Those runs had a ramp from 4,000 to 12,000. That cost dispatchers of 3,000 queries a second 13% more turns and 4% more CPU than the old loop; the steeper one costs them 1 to 2%.
On a busier host the steeper one added 1.20, 0.84 and 1.06 by the Go client, and a loop that never waits 1.02, 1.07 and 1.11. So the pace is no longer the cause.

**The target of 1 ms is met only at quiet moments, and not by gRPC.** What is left wasn't profiled; a query wakes at least four more threads than a direct call does. The simulator keeps the whole pace at every load, so it overstates a quiet cluster's latency.

## Measuring on a busy host

For a while every design gave the same, and spinning helpers used only 1.4 of four cores. A helper began 400 to 575 µs after it was started. Other programs ran on those cores at idle priority, but Linux groups tasks by session,
and idle priority counts only within a group. At real-time priority a helper began in 80 µs. So **a dispatcher that shares its cores gains less from them**: about 1.8 times, in the first table.

A closed loop of callers also needs enough queries open. The policy holds one for about 12 ms, so 342 open can't pass 28,000 a second, whatever the transport does.

## Datagrams

[They](datagrams.md) were removed first. They had their own buffers and their own order of bytes, and were off by default.
