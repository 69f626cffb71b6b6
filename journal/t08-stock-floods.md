# T8, H27: stock floods still break `2.shedding`

**Found by** `bench peak --scale 0.25 --pack 200 --dispatchers 1 --protocol P --rated 3`.

**Cause.** A refusal has its ID reserved, so it crosses the same full loops as an answer, and by HTTP/1.1 it costs over half as much. See [the earlier work](stock-floods.md).

**Not fixed.** The one fault in the shedder's logic that was found is [mended](t05-light-tenant-shed.md). It makes no difference here: with and without it, 85 to 95% of the queries that weren't refused at once were in time, where 99% are needed. What is left to try is to win refused IDs on the fronts, or to rate dispatchers lower.

These are the shares of all queries that were in time, in three alternating runs of 8 s on a 32-core AMD EPYC virtual machine. A third would be the rating.

| protocol | `c2b517d` | `3db0eac` |
| --- | --- | --- |
| a gRPC stream | 59 to 62% | 61 to 62% |
| unary gRPC | 59 to 62% | 50 to 58% |
| binary REST | 66 to 72% | 59 to 60% |

At the rating, both builds had 99.6% or more by each. The cause of the loss in a flood wasn't found. Six later runs of binary REST had 53 to 68%, so some of it may be noise.

**Test.** `TestKnownIssueAStockFloodIsRefusedAtOnce`.
