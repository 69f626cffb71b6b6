# The wire protocol and the event loop

**Problem.** The peak is about 90,000 calls a second over 3,700 worker processes. The design's own measurement put a
plain Go worker at 160 to 200 µs of CPU a call, which would be half of a 32-core host before any dispatching. The cost is
wake-ups, not bytes. The same role code also has to run in virtual time.

## Protocol

Frames are a length, a kind and a body on plain TCP. Those on a query's path are fixed layouts read in place; the rest
are JSON. gRPC and HTTP/2 were not built for this path: their goroutines for each stream and connection are the design that
loses below, and they can't run in virtual time. Stock clients get them at the gateway.

A connection opens with a magic word, a version and a level of security, so a wrong port or version gets a plain error.

## Loop

`go test ./internal/node/netloop -run - -bench Call -benchtime 100000x`: 300 real worker processes with `GOMAXPROCS=1`,
3 kB each way, 20 ms of waiting a call, about 14,000 calls a second. One run on a 32-core AMD EPYC virtual machine with
compilers running beside it (load 3 to 5). Wake-ups are voluntary context switches.

| design | worker µs a call | worker wake-ups | sender µs a call | sender wake-ups |
| --- | --- | --- | --- | --- |
| a goroutine for each connection, `time.Sleep` | 454 | 10.5 | 119 | 1.85 |
| one loop that blocks in `epoll_wait` | 403 | 7.9 | 45 | 0.40 |
| **one loop; with one P it parks on the runtime's poller** | **159** | **2.1** | **47** | 0.37 |
| the same, and the sender's turns at least 500 µs apart | 155 | 2.1 | 46 | 0.22 |

Two wake-ups a call is the least possible: one for the call, one for its timer.

**The first plan was wrong.** It was to block in `epoll_pwait2`, on the advice that blocking calls are cheaper than the
runtime's poller. Blocking saves almost nothing in a worker. With one P, each ordinary system call wakes the runtime's
monitor thread, which takes the P away and hands it to a third thread that finds nothing to do. So a one-P process makes
only raw, non-blocking calls, and sleeps by parking on the epoll descriptor. A process with several Ps still blocks
directly: there, a parked descriptor would wake an idle thread for packets that the running loop is about to read anyway.
That last point is reasoned, not measured.

Timers are a `timerfd` in the same set. It works in both ways of waiting and on old kernels, so `epoll_pwait2` and a
fallback for it weren't needed.

Pacing saved wake-ups but little CPU here, where every call needs its own read and write whatever the turn length.

## What is left in a dispatcher

A profile of `bench peak --scale 0.1 --policy pack` put 63% of the dispatchers' CPU in `read` and `write`: about 20 µs a
write, which on loopback includes delivering the packet and waking the peer, and 5 µs a read, at 0.7 writes and 0.9 reads a
query. So what matters now is frames for each write, which the roles decide.

The host's congestion control is BBR, whose pacing looked like a suspect. Setting Reno on every socket changed nothing:
0.94, 0.88 and 0.85 dispatcher cores with BBR against 0.96, 0.94 and 0.82, alternately, while the host's load fell from 29
to 19. The sockets keep the host's default.

## Proving roles on loopback

A stranger on the same host must not join as a worker or vote. A shared secret would let whoever checks it pose as its
owner, and a process that took over a dead node's port would be handed it. So on loopback nodes run the same mutual TLS
handshake as elsewhere, and then send frames in the clear. The handshake runs on its own goroutine. Off loopback
`crypto/tls` then works on the loop's buffers, so encryption adds no system call.

With `LARKSPUR_ALWAYS_TLS=true`, on the same bench for 12 s, two runs each, alternately, on a host busy with other work (load 32 to 56):

| cores | dispatchers | workers | load generator |
| --- | --- | --- | --- |
| clear | 0.93, 1.01 | 1.14, 1.19 | 0.57, 0.61 |
| TLS | 1.17, 1.12 | 1.38, 1.33 | 0.69, 0.68 |

About 18% more, which is why loopback isn't encrypted by default.
