# T8, H27: stock floods still break `2.shedding`

**Found by** `bench peak --scale 0.25 --pack 200 --dispatchers 1 --protocol P --rated 3`.

**Cause.** A refusal has its ID reserved, so it crosses the same full loops as an answer, and by HTTP/1.1 it costs over half as much. See [the earlier work](../stock-floods.md).

**Not fixed.** The one fault in the shedder's logic that was found is [mended](t05-light-tenant-shed.md). It makes no difference here: with and without it, 85 to 95% of the queries that weren't refused at once were in time, where 99% are needed. What is left to try is to win refused IDs on the fronts, or to rate dispatchers lower.

These are the shares of all queries that were in time, in three alternating runs of 8 s on a 32-core AMD EPYC virtual machine. A third would be the rating.

| protocol | `c2b517d` | `3db0eac` |
| --- | --- | --- |
| a gRPC stream | 59 to 62% | 61 to 62% |
| unary gRPC | 59 to 62% | 50 to 58% |
| binary REST | 66 to 72% | 59 to 60% |

At the rating, both builds had 99.6% or more by each. The cause of the loss in a flood wasn't found. Six later runs of binary REST had 53 to 68%, so some of it may be noise.

**Test.** `TestKnownIssueAStockFloodIsRefusedAtOnce`.

## The collapse by HTTP/1.1

**How it showed.** A dispatcher on one core answered about 9,000 JSON queries a second in time. Offered 24,000 by a caller that closes a connection after two deadlines, it answered none, for as long as that lasted.

**Cause.** The first late answers made every query a new connection. Those waited to be accepted until their clients had gone, and each still cost several times a refusal. The shedder saw no queries.

**Fix.** `gateway/door.go`: once new connections all wait and many are given up, they are let in at a rate that follows the gateway's lag, and the rest are turned away as they are accepted. The same flood then had 3,000 to 8,000 a second in time, and 70 to 2,500 in an hour when the host was slower and refusals alone filled the core.
The first law lowered the rate only while clients gave up, and a model of it settled with every connection a deadline old.

**A second cause** showed on two cores, where connections waited up to 0.4 s though lag was low. A loop yields by `goyield`, which reaches the goroutines that the network has woken once in 61 times. With a loop on every core, nothing else ran them. Such a loop now uses `Gosched`.

**Tests.** `TestAStormOfConnectionsLeavesGoodputAndProbesAndThenEnds`, `TestABurstOfPatientClientsIsNoStorm`, `TestFullLoopsOnEveryCoreLetOtherGoroutinesRun`.

**The loss since `c2b517d`.** In a flood, refusals take most of a front, so a few percent more for each request takes far more from goodput. Profiles of REST on two cores showed no one large addition: counting by sender, and a timer for each connection, which asks TCP and sets up its filter, came to about a twentieth of the front.
Alternating runs on a busy host overlapped, at 3,800 to 10,500 in time a second for `c2b517d` and 4,900 to 9,000 since.

**Left.** Refusals still take over a quarter of the deadline once the loops are full. Where refusing alone needs all of the CPU, little is left for answers.
