# What a byte costs, and what limits four cores

**The problem.** Four cores relayed only 2.1 to 2.3 times the bytes of one, and the target is 3. The suspect was the dispatcher's loop, whose helpers only borrow its sockets ([transport](transport.md)).

## The serial share

In a profile of one cell of `bench fast`, the kernel's sends take 41% of the dispatcher, its receives 22%, and waking threads 9%. What only the loop can do is 19%, and a quarter of that is writing replies. So the loop would allow about five cores.

`tools/haproxy-compare --features 128`, in µs a query of 126 KB, with two runs on a shared host:

| | one core | four | one, with TLS | four, with TLS | planned, in ns a byte: clear; TLS |
| --- | --- | --- | --- | --- | --- |
| a bare relay | 35, 36 | 63, 57 | 183, 150 | 170, 171 | |
| the Go client | 50, 52 | 66, 64 | 136, 129 | 145, 152 | 1.0; 1.5 |
| unary gRPC | 61, 67 | 90, 82 | 194, 131 | 174, 178 | 1.05; 1.75 |
| a gRPC stream | 70, 75 | 92, 83 | 186, 162 | 239, 201 | 1.05; 2.2 |
| binary REST | 64, 84 | 173, 142 | 180, 212 | 679, 641 | 1.1; 3.2 |

The costs in the clear come from another, quiet host, where four cores took 99 µs by the Go client and 104 to 109 by gRPC. At 0.7 ns, `bench fast` was rated for 42,559, which it did not hold ([bursts](bursts.md)).
REST on four cores was refusing most of its requests, so its plan stays an estimate for two. JSON, the cost of a query apart from its bytes, and the cores for refusing a flood weren't measured again.

The Go client's ratio was 2.4 and 2.7 here, with 3.1 to 3.3 cores in use, and about 2.0 on a quiet host. **The target is missed.** On that host the bare relay's query cost 53 µs on one core and 89 on four, so its own ratio can be at most 2.4.
We take it that these virtual cores share physical ones, or their caches, but the guest can't see that. I/O loops that owned the sockets could win back the idle tenth to fifth of the four cores, and no more. They weren't built.

## Four dispatchers that share nothing

No design for four cores has less to share than four separate processes. So we ran four copies of the one-core comparison at once, each on its own eight cores of a 32-core host, and added up their bytes.
These are GB a second at 128 features, at `9056f18e`, in the three runs of six in which the hypervisor withheld least: 1.2, 0.7 and 0.5 cores.

| | one dispatcher on one core | one on four cores | four on one core each | one on four, over one | four, over one |
| --- | --- | --- | --- | --- | --- |
| unary gRPC | 1.42, 1.61, 1.72 | 4.04, 4.07, 4.14 | 4.59, 3.86, 4.07 | 2.8, 2.5, 2.4 | 3.2, 2.4, 2.4 |
| the Go client | 1.95, 2.24, 2.18 | 4.83, 4.46, 4.44 | 3.76, 4.16, 4.79 | 2.5, 2.0, 2.0 | 1.9, 1.9, 2.2 |
| a bare relay | 1.64, 1.99, 2.20 | 3.78, 4.06, 4.00 | 5.74, 5.08, 4.41 | 2.3, 2.0, 1.8 | 3.5, 2.6, 2.0 |

**One dispatcher on four cores relays about as much as four separate ones, and at least as much as a bare relay on those cores.** A byte costs every program more as this host gets busier: the bare relay's query went from 51 to 67 µs alone, to 72 to 101 beside three others.
The four copies also have four times the workers, which slows the host further, so this is evidence for a bound and no proof of one. In the other three runs, with 3 to 6 cores withheld, the ratio was 2.4 to 2.8 by gRPC and 1.6 to 1.9 by the Go client.

We had guessed that the callers or the machines were the limit. In the table's runs, twice the machines with 1,000 queries open gave no more bytes than 600 open did, and 300 gave fewer.

## If a payload skipped the dispatcher

The client would send a descriptor, be told a machine, and send its rows there. That saves the dispatcher's two passes through the kernel: about 60 of its 65 µs a query at 128 features, or 140 of 150 with TLS. It also halves the bytes on the network.

| a billion queries at 128 features, with TLS | |
| --- | --- |
| the dispatchers' CPU that is saved, at $0.0425 a core-hour and 60% busy | $2.80 |
| the machines of `peak` | about $480 |
| the machines of `fast`, at their own rating | $31 |

So it would save 0.6% of an ordinary pool, and 8% of a very fast one. It would also let `fast` be rated for its machines' 72,000 a second, which is the real gain.
Against that, each query would take one more round trip, and a batch would wait for the slowest of its callers. Every client would need a connection to every machine, which now listens on no port. Retries and hedges would need the client again, and stock clients couldn't do it at all. It wasn't built.

## Small queries, and an idle cluster

In `peak` the kernel's sends take 34% of a dispatcher and its receives 15%. No function of ours takes over 2%. Three runs at scale 0.08 took 15.1 s of CPU, against 14.5 for release 0.4.0: 0.6 s less in system calls, and 1.1 more spread over the rest.
One part stood out, at 1.5%. A loop that had napped still yielded as if it never slept, which wakes another thread. That is mended.

An idle cluster added 0.61 to 0.66 ms to a direct call without features at a quiet moment, and 1.0 to 1.1 a minute later. A trace of the system calls shows no wait on a timer, only threads that wake each other, at 20 to 100 µs each. Leaving out the ID changed nothing.
