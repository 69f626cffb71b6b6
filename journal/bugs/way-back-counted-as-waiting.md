# The way back to the caller counted as waiting

**Found by** runs of gRPC callers on separate hosts. In one, half of the queries were shed. In another, the dispatchers reported 3.4% missed, as `to_dispatcher`, while the callers missed 0.4%.

**Cause.** A gateway keeps 3 to 15 ms of each deadline for its answer's way back. It did so by telling the cell that the query had been sent that much earlier. A cell that passed a query on did the same with the hop to its client.
The cell could not tell that from time in a queue. A congested cell refuses what has waited for a tenth of its deadline, which is 6 ms of 60, so it refused nearly every stock query. It also counted an answer as late if it left within the margin.

**Fix.** A query carries its true start, and beside it a `wire.WayBack`: the usual time back to the caller, and the margin to allow for it. The margin comes off the cell's deadline, and off each time at which someone gives up. The usual time decides whether an answer counts as in time.

One simulated run each, by gRPC:

| scenario | in time before | after |
| --- | --- | --- |
| `peak --scale 0.05 --duration 15s --cores 3`, whose hosts are short of CPU | 44.6% | 73.9% |
| `overload --scale 0.02` | 75.8% | 77.1% |
| `bad-hosts --scale 0.02 --duration 40s` | 90.5% | 90.7% |
| `market --scale 0.01 --duration 40s` | 99.92% | 99.92% |

**Cost.** The policy now knows that a stock query has less than its whole deadline, and makes slightly shorter batches. Workers write 4% more often in `market` and in `peak` at its rating, and 13% more in `bad-hosts`. The median latency falls by up to 1 ms.

**Tests.** `TestACallersRoundTripShortensTheDeadlineAndAddsNoAge` and `TestTheWayBackShortensTheDeadlineAndIsNoWait`.

**Not built:** subtracting the margin from `Deadline` itself. That field also names the query's class in the measured workload, and sets the times at which a proxy and its dispatcher each give up, so both would have moved with every round trip.
