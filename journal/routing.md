# How clients choose a dispatcher

**Problem.** The starting design sent each query to a home given by a hash of its ID, so that copies would meet. Registrars made
that unnecessary. What is left is to load cells evenly, in few system calls.

Simulator, `peak` at scale 0.1 under `pack` for 30 s, one seed, offered 1.05 times the rating. Share in time:

| choice | 4 dispatchers | 16 dispatchers | median at 16 |
| --- | --- | --- | --- |
| hash of the ID (`--route-by-id`) | 98.60% | 99.67% | 51.1 ms |
| deficit round robin on products, one query at a time | 98.62% | 99.99% | 48.4 ms |
| **the same, in runs of up to 16 queries and 1 ms** | 98.54% | 99.96% | 50.4 ms |
| the same, up to 64 queries and 4 ms | 98.34% | 99.29% | 54.4 ms |

Compare within a column: the pools for 4 and 16 dispatchers were planned separately. At the rating itself, all four
held 99.99%.

Real processes, `peak` at scale 0.1 with 8 dispatchers, one 10 s run each on a busy 32-core machine:

| choice | in time | dispatcher cores | load generator cores |
| --- | --- | --- | --- |
| hash of the ID | 99.50% | 2.78 | 0.92 |
| one query at a time | 99.80% | 3.07 | 1.04 |
| **runs of up to 16** | 99.94% | 2.82 | 0.86 |

With 2 dispatchers, the three used 1.15, 1.24 and 1.15 cores, and were 98.9%, 98.3% and 98.6% in time, which is within that
machine's noise.

Runs of 16 keep nearly all of the evenness, and use 7 to 8% less dispatcher CPU than single queries. We expected them to beat hashing on
CPU as well. At this scale they don't, probably because few clients send more than one or two queries in a millisecond.

## Staying with a dispatcher

A run ended after 1 ms, so most clients' replies came from every dispatcher, a few to a write. Simulator, one of the peak's 8 dispatchers, 7 s:

| a client stays for | a reply waits up to | writes to clients a second | small boxes' calls that find them busy | median |
| --- | --- | --- | --- | --- |
| one write | 3 ms | 5,200 | 86% | 52.8 ms |
| 4,096 products | 3 ms | 3,400 | 76% | 52.6 ms |
| 8,192 products | 3 ms | 2,700 | 67% | 52.4 ms |
| 4,096 products | 5 ms | 2,600 | 77% | 53.2 ms |

Longer stays reach a cell less evenly, so more calls [wake a worker](event-loop.md#calls-that-wake-a-worker), which costs about what the writes save.
A client now stays for one run's worth, and less with a small cell. A reply waits up to 6 ms, and at most an eighth of what its query has taken, so
light loads don't pay for it. That gives 3,000 writes, against 5,100 with the same policy. The median at the rating rose by up to 1.4 ms.

## Ending a query in the client

At first the router ended a silent query itself and kept the connection. Simulated pauses and partitions shorter than the 1.5 s
redial then delivered the old replies as second responses: 3 or 4 for each 0.5 s pause at about 4,000 queries a second. A stalled host did the
same to 40 queries on real processes. A dispatcher can't recall what it has written, so the router now closes the connection
when it ends a query, unless it has heard from the dispatcher in the last 5 ms. Queries with longer
deadlines on that connection ended too.

We took that for a price paid only in faults. The audit paid it without one: beside queries of 3 to 20 ms, a 10 ms hiccup ended
13 healthy 250 ms queries. The first fix kept the connection while the pings were answered, for queries sent before a
connection of their own had opened. Its own test had to allow the late reply, so it was dropped. Short deadlines now get
side connections by factors of 4, and are written before the handshake ends. A client with one deadline opens none. Deadlines
within a factor of 4 still share their fate.

The mark that keeps others from answering such an ID was sent once. In the audit's storms it was often lost, to a dispatcher that
was itself cut from the registrars. An acknowledgement wouldn't be enough: the mark may find the key held by the frozen dispatcher, which
gives it back on waking. So marks are repeated with each ping for 5 s. `TestAnIDThatItsClientEndedStaysUsed` has both cases.

## Clients and machines must move together

- Clients dropped a dispatcher as soon as it left the roster, while its machines took up to a second to follow. The audit saw
  300 queries refused. Clients now follow its weight down instead. That alone still lost 4 or 5 of about 10,000 queries in virtual time, sent to
  the last few machines. Turning clients away at 4% of the capacity, as a stop does, lost 1 with two cells; at 10%, none.
- A client cut off from the only cell was refused 94% of the time, while another client kept the machines there. Moving them can't
  suit both. A dispatcher without machines now claims the ID and passes the query on through a router, as a gateway does. The
  router is made on first use, so a standby pays nothing for it, and the queries that arrive while it connects are still refused.
- A dispatcher that woke from a 13 s pause took 17 of 41 machines back before any client had dialled it again, and one random schedule
  in 400 fell to 98.8% in time. We guessed that the pool was briefly cut into cells too small; a trace showed the machines standing idle. A machine
  that already has a dispatcher is now turned away until clients are back.
