# The job and the target

A shop sends 300,000 ranking queries a second, of 244 products on average, each due in 60 ms. The number is dollars per
billion in-time answers with 99% in time. The floor for `peak` is $506 an hour, or $469 a billion.

## Where the floor comes from

| type | best call within 60 ms | queries a second | per dollar an hour | count at the floor |
| --- | --- | --- | --- | --- |
| small | 500 products in 41 ms, 80% of the time | 39.8 | 698 | 3,000 (its quota) |
| accel | 4,096 in 57 ms | 295 | 561 | 400 (its quota) |
| mid | 200 in 15 ms, on 4 slots | 215 | 498 | 292 |

Three things followed from this table before any code was written.

1. **The marginal machine is the dearest**, so losing 1% of capacity costs 1.2% in dollars. A goal of $497 allows 5%.
2. **The accelerator needs nearly the whole deadline.** On one mean query it runs at a third of its best rate. It has to
   get merged calls of queries that have only just arrived, so any millisecond spent on the way is capacity lost.
3. **The CPU types are nearly linear** from 200 products up, so they can take the urgent work almost for free. Their
   call size can then be chosen to save wake-ups, which decide whether one host can run 3,700 workers.

## One decision that shaped the rest

Every role is a single-threaded state machine on one small interface, `node.Env`. The other option was the usual one:
goroutines and gRPC in the product, and a simulator that shares only the planner and the policy. That simulator could
not have tested failover, ID claims, Raft or money, which is where the promises are at risk. The price is an event loop
of our own (see event-loop.md), and a simulator that pays for encoding every frame (see simulator.md).
