# A client that floods and never reads

**Problem.** I had called memory bounded because a connection is closed at 64 MiB of unread replies. [An audit](audit.md#a-client-that-floods-and-never-reads)
tried it on real processes. Sixteen such connections took a dispatcher to 2.4 GiB, and one made it stall for long enough to break promise 1 for the other clients.

`go run ./test/audit/flood --binary B --protocol node --connections N`, one run each. The dispatcher starts at 120 MiB. Each row adds to the one above.

| option | 1 connection: peak MiB, others in time | promise 1 | 16 connections | promise 1 |
| --- | --- | --- | --- | --- |
| close a connection at 64 MiB | 374, 31% | broken | 2,361, 56% | broken in a longer run |
| 64 MiB for all clients together, and a turn's extra reads shared | 386, 29% | broken | 449, 76% | kept |
| stop reading a client that is 4 MiB behind | 120, 98% | kept | 467, 61% | kept |

The shared limit bounds memory, but a client that is dropped dials again, and floods on. Not reading it costs nothing: TCP stops it, and it is closed when it hasn't been heard for 10 s.
Sixteen connections of 4 MiB just reached the shared limit, so I chose 1 MiB, beyond what the sockets hold. [The audit's later floods](audit.md#a-client-that-floods-and-never-reads) are with that.

The stall came with one connection and not with sixteen smaller ones, so I take it for the copying of a buffer of tens of megabytes. I didn't confirm that.

## The flood that shrank the pool

The controllers took the flood's small queries for the new mix. A demand in queries then needed fewer machines, and they released 25 of 37 while refusing most of the load.
The other clients had 70% in time in the 8 s after it ended.

I could have kept the machines and adopted the mix. But the rating would then be far too high for the real traffic as the flood ended. So a lighter mix waits until refusals stop.
The price is that a real change to lighter traffic isn't rated or planned for while the pool is overloaded. The others now have 98 to 100% afterwards.

## Not built

A flood over gRPC still takes a dispatcher to about 1 GiB, and makes a few of the others' queries end late. I didn't look into it.

The shared limit closes whoever has the most waiting. Beside 64 deaf connections or more, that could be a client that does read.

Admission doesn't tell clients apart, so a flood that does read its answers takes most of the capacity. Fair shares would need to know who a client is, and all share one token.
