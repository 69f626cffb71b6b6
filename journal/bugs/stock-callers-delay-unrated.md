# The pool wasn't rated for the way to stock callers

**Seen.** On 16 separate hosts, `peak` by gRPC was rated for 6 ms of delay, and `market-short` for 2, while the callers' pings alone took about 5. Batches were 24 ms long where the plan had about 35. With the machines 95% busy, 1 to 2% of queries were refused for the backlog.

**Three causes.**

| cause | fix |
| --- | --- |
| A cell summed the trips to its machines and its clients. A gateway's way back to its caller is taken off each deadline too, and wasn't counted | Each query's way back counts towards its client's delay |
| A cell whose median client was its own gateway measured 0 for its clients, and took that for no measurement. It then reported no delay or jitter at all, however far its machines were | The same, since a way back is never 0 |
| The way back was capped at a quarter of the deadline, so a caller who was further away got late answers whenever the pool was busy | A path that is long when it is empty raises the cap, up to half of the deadline. Queueing still doesn't, since shorter batches would add to it |

**In the simulator,** `far --scale 0.03 --protocol grpc`, from 70 to 90 s:

| each hop takes | delay rated for: before; after | late answers: before; after | in time: before; after |
| --- | --- | --- | --- |
| 2.5 ms | 6; 16.5 ms | 0; 0 | 100%; 100% |
| 5.5 ms | 6; 28 ms | 0; 0 | 99.99%; 100% |
| 9.5 ms | 6; 44 ms | 17,161; 0 | 87%; 82% |

In the last row the pool now says that it carries 5,500 a second and not 9,000, and refuses the rest. It answers fewer in time than before, since the margin is about 4 ms more than these even trips need.

**What it costs.** On a quiet network a gateway keeps about 10 ms back, so `peak` by gRPC is now rated for 11.5 ms and not 6. Its pool costs up to 1.5% more. `market`'s rating doesn't move, since its machines lose little on a shorter batch.
