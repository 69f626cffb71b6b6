# The wire protocol and the event loop

**Problem.** The peak is about 90,000 calls a second over 3,700 worker processes. An early measurement put a
plain Go worker at 160 to 200 µs of CPU a call, which would be half of a 32-core host before any dispatching. The cost is
wake-ups, not bytes. The same role code also has to run in virtual time.

## Protocol

Frames are a length, a kind and a body on plain TCP. Those on a query's path are fixed layouts read in place; the rest
are JSON. gRPC and HTTP/2 were not built for this path: their goroutines for each stream and connection are the design that
loses below, and they can't run in virtual time. Stock clients get them at the gateway.

A connection opens with a magic word, a version and a level of security, so a wrong port or version gets a plain error.

## Loop

`go test ./internal/base/netloop -run - -bench Call -benchtime 100000x`: 300 real worker processes with `GOMAXPROCS=1`,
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

## Where a dispatcher's time goes

A dispatcher did 1.45 times HAProxy's work for each core, and the goal is 2. A throw-away probe timed each system call by peer. This is one
dispatcher of `bench peak --scale 0.25 --dispatchers 2`, at 37,500 queries a second and 780 ms of CPU a second:

| peer | reads a second | µs each | writes a second | µs each | ms a second |
| --- | --- | --- | --- | --- | --- |
| workers | 11,100 | 5 | 11,100 | 23 | 308 |
| clients | 10,900 | 5.5 | 6,400 | 12 | 135 |
| registrars | 715 | 3 | 715 | 35 | 25 |

A write takes about 10 µs, or about 30 if it wakes its reader: the difference is in the kernel's wake-up of an idle virtual core. 58% of calls
woke their worker, although [dozing](stalls.md#1-wake-ups) was meant to make that rare.

Other work shared the host, and one binary's cost varied by 20% from run to run. So small changes were compared side by side: four clusters at
once on the same 16 cores, each with one dispatcher at scale 0.08. Two copies of one binary, run together, agreed within 1%. Two rounds each:

| change | dispatcher's CPU | |
| --- | --- | --- |
| yield to Go's scheduler every 8 ms | −4%, −6% | kept |
| nap without telling the runtime, instead | −5%, −7% | as good, but it withholds a P from the gateway's goroutines |
| huge pages for the warmed heap | −4%, −5% | kept |
| `sendto` and `recvfrom` for `write` and `read` | −2%, −1% | kept |
| Reno for BBR | −1%, +3% | no |
| `TCP_QUICKACK` off before each read from a worker | +1%, +2% | no, though 3 packets in 10 on those connections were bare ACKs |
| turns 900 µs apart, not 500 | −6%, −6% | no: the policy's and the replies' margins assume 500, and its effect on the rating wasn't measured |

`io_uring` wasn't tried: entering the kernel was under 1% of the profile, and the rest of a write would remain. `perf record` on a nearly full dispatcher
cost it up to 15% of its answers, so profiles gave only rough shares.

### Calls that wake a worker

A small box that found no work in the millisecond before it freed fell idle, and its next call had to wake it. In the simulator, for one cell of the peak:

| | small boxes' calls that found them busy | |
| --- | --- | --- |
| before | 28–33% | |
| send to a busy one up to 3 ms early | 59% | real waking writes fell only from 58 to 52% |
| let queries wait 1, 2 or 4 ms for a busy one | 62, 80, 88% | |
| 2 ms of waiting and 1 ms early, for every type | 86% | pools cost up to 0.8% more, and `paper-*` ratings fell 2% |
| only for the type that chooses last, in large cells | not measured | the peak's pool cost 0.13% more |
| **the same, only while the idle machine has credit** | 80% | the pool cost $525.6 an hour, against $526.9 |

On real processes, waking writes fell to about a quarter. I expected that to save a fifth of the dispatcher, and it saves well under a tenth.

It also made 2% of answers late when some machines had a slow path. My first cure was not to prefer those. With it, switching the wait off side by side
changed the CPU by only 0, +3 and +7%, and in a fourth round by −11%. The probe showed why: in some runs that cure left only a fifth of the small boxes'
calls finding them busy, which is worse than at the start. The slow path's delay is now added behind a running call instead, and about 80% do.

An idle simulated worker could also sleep through a call's arrival, and date its start back. That wasn't built: a real model server couldn't do the same.

### Claims and replies

After a batch of 64 claims or more, the next waits 12 ms and not 4, unless a query has ended and needs its verdict. Writes to registrars fell
from 715 to 290 a second. [Replies share more writes](routing.md#staying-with-a-dispatcher) too.

### What it came to

`bench peak --duration 15s` and `tools/haproxy-compare` in turn on the otherwise idle 32-core host, at `de1e4fd` and `fc624b7`, seeds 41 to 43.
The later commit also has faster scoring, which accounts for some of the workers' saving.

| | before | after |
| --- | --- | --- |
| queries for each dispatcher core | 59,400, 67,600, 66,200 | 77,300, 80,500, 78,200 |
| as a multiple of HAProxy's 49,400, 54,100 and 52,800 | 1.20, 1.25, 1.25 | 1.57, 1.49, 1.48 |
| in time | 99.95, 99.97, 99.97% | 99.89, 99.94, 99.97% |
| $ a billion | 488.5, 487.9, 488.3 | 487.9, 487.1, 487.3 |
| median | 51.0–51.2 ms | 52.4 ms |
| worker cores | 7.8, 7.0, 7.3 | 6.8, 6.5, 6.7 |

**The goal was still missed.** [dispatch-cost.md](dispatch-cost.md) goes on from here. A further run with the probe built in gave 66,400 and 99.71%, and one with turns of 800 µs 64,200 and 98.72%.
HAProxy's own figure moved between 31,000 and 54,000 within two hours, with the host's other load, so only ratios taken together mean anything.
Run at the same moment as `peak` at scale 0.5, it did 41,000 to 42,000, and a dispatcher 1.82, 1.84 and 1.43 times that. The last of those runs had 94.9% in time.

What is left is mostly one write and one read for each call, on a socket that is cold in every cache. Only fewer calls would remove much of it.
A backlog does the opposite: in the simulator, 8% over the rating more than doubles the calls, which is why a dispatcher that falls behind stays there.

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
