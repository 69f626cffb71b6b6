# Datagrams for calls and results

**Removed.** The datagram transport was off by default, and never clearly better. It went when the [transport](transport.md) was rebuilt for wide rows. Commit `0b9190b8` is the last that has it, and release 0.4.0 (`970dbd39`) has it too.

**Problem.** Two thirds of a dispatcher's time was in the kernel, mostly one TCP write and one read for each call, and the goal of twice
HAProxy's work for each core was [just missed](dispatch-cost.md). One UDP socket can hand over a whole turn's results in one system call, and sends no ACKs.

## The design

Calls need order, encryption and large frames, which TCP and TLS already give. So the connection stays, and `internal/base/netloop/lane` lets its *bytes*
travel in datagrams. The sender keeps them until they are acknowledged. A gap sends them again by the connection, and closes the lane for a while.
Nothing above the event loop changes, and a network that blocks UDP costs only the probes.

QUIC wasn't tried. Go's needs goroutines and timers for each connection, which is what [the event loop](event-loop.md) was built to avoid.

## Numbers

Real processes, `bench peak --duration 15s` on 28 cores of a busy host, in turns, with seeds 451 to 453. HAProxy did 31,700, 39,500 and 41,900.

| | queries for each dispatcher core | workers' cores |
| --- | --- | --- |
| **TCP, 9 dispatchers** | 81,200, 87,900, 91,600 | 7.26, 6.87, 6.48 |
| UDP, 9 | 90,000, 94,000, 92,600 | 7.44, 7.06, 6.98 |
| TCP, 7 | 91,600, 93,600, 97,600 | |
| UDP, 7 | 96,500, 112,400, 102,400 | |

Side by side in one cluster, dispatchers with datagrams took 8% less. With about five cores withheld, two runs had 90.1 and 99.1% in time by TCP, and 98.9 and 99.4% by UDP.

`tools/namespace-hosts 4 peak --scale 0.1 --duration 12s --seed 511`, on a quiet host, one run each. All kept every promise.

| packets lost | | in time | late | deadline-exceeded | dispatchers' cores |
| --- | --- | --- | --- | --- | --- |
| none | TCP | 100% | 0 | 0 | 0.41 |
| | UDP | 100% | 0 | 0 | 0.37 |
| 0.1% | TCP | 99.91% | 339 | 3 | 0.41 |
| | UDP | 99.88% | 137 | 310 | 0.38 |

## Why TCP stays the default

Workers pay in cores about what dispatchers save. A worker now has two sockets to watch. A lost result is made good only when its sender next writes,
so a loss costs a little more than by TCP. It also needs a second firewall rule and a larger socket buffer, and it has never crossed a real network.
The goal was met without it. `--datagrams` keeps it, for hosts where dispatchers are the scarce part.

I had expected far more than 8%. Most of a write's cost is in waking its reader, about 32 µs each time, and that is the same for both.
