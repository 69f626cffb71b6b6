# From 30,000 to 300,000 queries a second on one host

**Problem.** The simulator said 99.999% in time at any scale. The first real run of `peak` at scale 1 (3,734 worker processes,
8 dispatchers, a 32-core AMD EPYC virtual machine) gave 8 to 95%, with a third of the host idle. The bottleneck moved five times.
Runs below are 9 to 15 s, on a host that did nothing else, but whose hypervisor had other guests.

| step | in time, three runs | first second | dispatcher cores | worker cores |
| --- | --- | --- | --- | --- |
| start | 18.6, 93.4, 88.5% | 8–44% | 6.4–7.0 | 11.3–13.7 |
| 1. one wake-up a call; fewer hang-ups | 88.2, 93.4, 94.5% | 14–53% | 5.6–5.8 | 10.2–10.8 |
| 2 and 3. warm memory; turns of 500 µs | 97.9, 98.0, 98.7% | 83–88% | 5.2 | 9.4–9.5 |
| 4. workers in `SCHED_BATCH`, nice 8 | 99.3, 99.9, 99.6%; in an earlier set 96.7, 99.3, 99.6% | | 4.6–5.4 | 8.1–8.9 |
| 4. workers in `SCHED_IDLE`, 60 s | 99.55, 99.96, 99.96% | | 4.6–4.8 | 8.4–8.7 |

## 1. Wake-ups

A profile put 73% of a dispatcher's time in system calls, and 27% in one kernel lock: waking the worker that it had just written
to. A busy worker can do nothing with its next call until its slot frees, so it now takes its socket out of the poll set and
reads it when its timer fires. The kernel's timestamp tells it when the call really arrived. `pack` prefers a machine that is
about to free to an idle one, so that most calls find their worker dozing.

I expected this to halve the workers' CPU. It saved 10%. Most of a worker's 100 µs a call is its caches being cold, whatever it
does once awake. Deriving the arrival from the sender's clock would have needed no timestamp, but would have hidden real delay
from the dispatcher's own measurement of the link.

## 2. First touches of memory

At scale 0.1 on quiet hosts, most runs lost 2 to 10% of a second around their 2nd to 4th seconds. I blamed the garbage
collector. A profile of just that moment showed page faults instead, at about 100 µs each, because the hypervisor backs a page only
when it is first touched. The worst source was my own ring of query traces, which grew by copying until it was full, after four
seconds. Dispatchers, generators and registrars now touch their heap before they listen, and workers their few buffers.
`tight` went from 97.4% in its worst 10 s to no miss at all. The price is about 100 MB in each dispatcher, used or not.

## 3. Pace

Turns at least 300, 500, 800 and 1,200 µs apart, six runs each at scale 0.3 on 8-core hosts: the hosts differed more than the
settings did. 500 µs took about 5% less CPU than 300, and longer turns only added to p99.

## 4. The scheduler

Dispatchers were still stalled for tens of milliseconds while using 0.6 of a core: a woken worker may run on its waker's core,
and push it off. Three runs of each setting, as the share in time in the first second and the queries that clients ended:

| workers | first second | ended by the client |
| --- | --- | --- |
| normal | 89, 84, 85% | 2,028, 39,627, 6,327 |
| `SCHED_IDLE` | 99, 99, 99% | 0, 0, 0 |
| `SCHED_BATCH` | 100, 75, 99% | 0, 8,949, 0 |
| nice 8 | 95, 20*, 98% | 0, 526,656*, 0 |
| normal, with short slices for dispatchers | 84, 7*, 95% | 6,968, 788,975*, 0 |

\* The hypervisor withheld 8 cores during these.

`SCHED_IDLE` was best, but would starve the workers on a laptop that is also compiling. Simulated workers use it past 32 to a
core, and otherwise `SCHED_BATCH` with nice 8. An earlier trial of nice alone, at scale 0.1, had shown nothing: the effect needs a crowded host.

## 5. What a stall must not do

A reply could wait 3 ms in its connection for company. A dispatcher that was paused just then wrote it on waking, after the client
had ended the query: a second outcome. Replies now wait in the dispatcher, which checks their age last thing before the write.
A pause can still fall between that check and the write, so the client also closes a silent connection when it ends a query.
At first it did so after 5 ms of silence, which turned each hiccup into a storm of reconnections.

## What was left

- **A host that is short of CPU collapsed instead of degrading.** With 4 to 8 of 32 cores withheld, 10 to 23% of answers were in time,
  and in one such run 4,037 replies reached a client that had just given up. [strain.md](strain.md) takes up the first, and
  [registrars.md](registrars.md) the second.
- **A stall of 0.8 deadlines breaks promise 1's letter.** The client ends those queries itself, which is allowed only when a
  dispatcher was paused. The checker counts it as a violation, since no fault was declared. I left that strict.

## The first runs across hosts

One run was made, before steps 2 to 4: scale 1 on twelve 8-core hosts, with TLS, joined by tunnels in user space. Every role
came up and the pool was rated, but only 44% of answers were in time. On the hosts that held two dispatchers and a
generator, the tunnel process took 95 to 98% of a core, and about half of each host was idle. So the tunnels look like the limit, and the next run
was to give each dispatcher a host of its own. [separate-hosts.md](separate-hosts.md) has it.

A small run on six hosts, with a power loss, a partition and a frozen dispatcher, then broke promise 2 between the faults: 1 to 6% of answers
were late in many seconds, and 98.43% were in time overall. Replies were timed for the quickest round trip, and the tunnels had about 10 ms
of jitter. The dispatcher now follows the slow end of each client's ping delays, and leaves that much. The same run then kept every promise, at
99.43%. The hypervisor withheld half as much the second time, so some of that gain may be luck. On one host, three alternating pairs at
scale 1 showed no cost: 98.32, 99.93 and 99.95% before, and 99.91, 99.94 and 99.96% after.

## Workers that gave way to the wrong thing

`go test ./...` on 2 cores failed three end-to-end tests, with 64 to 94% served, while other packages' tests ran beside them. Their two to five
workers had nice 8. Workers now give way only past four to a core. The same command then passed, in one run.
