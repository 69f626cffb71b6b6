# A check of the probe, and of the tests that changed with it

A model that wrote none of the product tried the [probe](own-tensors.md#which-tensors-have-rows) as a user would, and read the tests that changed between `e3fa92a` and `d1bcd61`.

## Models whose rows aren't independent

No case of [the audit](audit.md) would catch these, since its own model scores each row alone. So they were tried apart, at `6540f98`, with small Python servers that aren't kept here.
Each model had `larkspur up --no-cloud`, three workers and a largest batch of 1,000. It got 300 queries of 1 to 2,500 products by REST, 12 at a time, and every answer was compared with a direct call, bit for bit.
A history had the shape `[-1]`, and was as long as the products in about three queries of five.

| model | right | wrong |
| --- | --- | --- |
| independent rows, by its own tensors and by ranking queries | 600 | 0 |
| a history's mean, last item, length or maximum, or whether it holds the product | 1,500 | 0 |
| a softmax, a rank, a discount by place, the top 100, a penalty on repeats, or 1e-7 of the rows' mean | 1,800 | 0 |
| two softmaxes, by ranking queries | all 600 `invalid`, with the cause | 0 |
| **the top 1,000** | 287 | **13** |
| **1e-4 of the rows' mean, by ranking queries** | 5 | **295** |
| **a penalty on products of one seller, for IDs from 10** | 57 | **243** |
| the same with `per_query` | 300 | 0 |
| as a control, a softmax that is falsely declared `per_row=*` | 7 | 293 |

The three in bold had default settings, and no query failed. From reading `codec/probe.go`:

- No probe is larger than the largest batch, so a dependence that begins above it is never seen, and larger queries are split.
- Ranking queries are refused only for a gap over 1e-4, even between calls of one size, where rounding explains none.
- Without a `sample_file`, the probe's integers are 0 and 1. The manual names this limit.

Where one input of two affects other rows, the probe regroups the other alone. A server that checks lengths refuses that, and the log then blames a failed call and not the dependence. The answers are right.

## Tests that were changed

| change | verdict |
| --- | --- |
| `TestSparingAServerCostsALargeQueryThatServerAlone` replaces `TestNoQueryIsLateForBeingKeptOffServers` | **Looser**, and justified: no query can both spare a server and have the speed of all. Four real servers now finish 66 of its 120 queries in time, where the old test required 77. Three simulated ones finish 68, so the 97% is nearly tight. It could also hold three real servers to two simulated ones with no allowance: both finish 51 |
| `lab/check` counts a kill's victims as able from `restarted` | **Looser**, and justified, as the first victim does serve before the last. It could be stricter. A victim that is started and never serves again counts for the rest of the run, and `2.released` uses the same spans. A time for each victim would be exact |
| `TestAPoolThatStaysVerySlowIsReratedAndReplaced` requires the demand, not the first rating | Looser by 1.8%, and justified, since only the demand is promised. At `092a1aa` the ratings were 2,037 and 2,038, so the old bound would pass too |
| `TestTheBacklogTakesABurstAndKeepsAStandingQueueShort` | It follows the design's constants, with a third to a half more room for a burst. A flood keeps its 4 ms, but from the third review and not the first. It has two more rows |
| The codec's tests expect fewer calls, and lift the mock's limit on rows for a query that goes whole | Stricter in all: answers must still equal the server's, for more kinds of model. That property test no longer covers a whole query over the server's limit |
| Stock load generators use about two gateways each | **Easier** on the product, as more calls share a packet. Figures by stock protocols can't be compared with earlier ones. The audit's own clients are unchanged |

## What the audit still doesn't play

Beyond [the earlier list](audit-rollouts.md#what-the-audit-doesnt-play): the models above, a fatal query large enough to be split, a worker that dies with its server, a model server by gRPC, and a flood beyond the dispatchers' CPU by each protocol.

**Since then,** any change of a score with the other rows of a batch of the same size refuses ranking queries, however faint. The other two kinds remain, and are listed as a known miss.

## The whole audit at `715b613`

    go run ./test/audit --seed 470224 --parallel 8

It ran once, for 10 minutes on 32 cores of a virtual machine. The self-test found all 78 planted violations. The 92 cases sent 3,252,116 queries as load, and 3,809,573 attempts in all.
**It failed: 30 violations in one case, no void findings, and 10,737 edges. No ID had a second response, no score was wrong, and promises 3 and 4 held.** Every edge is `1.answered-by-absent-gateway`.

The case is `bench-two-deadlines`, whose quick class has 25 ms. 29 queries ended after two deadlines (`1.answered`), the slowest after 67 ms. The smallest quarter of the queries had 15,110 of 15,263 in time, one short of 99% (`2.group`).
Both come from one pause at 3.26 s, in which the load generator sent its queries up to 42 ms late, to both dispatchers. 127 of the 201 misses in promised time were due between 3.2 and 3.4 s.
The witness saw no stall then, so nothing is excused. The host was busy, with up to 160 runnable threads, and the witness saw two stalls of that length later. So the host is the likely cause.
The client library runs in the generator's process, and the record can't rule out a pause of its own.

## The whole audit after the fixes

| run | host | result |
| --- | --- | --- |
| `e61a05b2` | two clusters on 7 shared cores | Every case with a real model complained of a call that it couldn't read. That was the worker's question whether one shopper will do for all rows, so the audit now excuses just that call. Six cases broke promise 2, four of them on a host that stalled. Of those six, `rollout`, `cells-upgrade` and `model-all-slow` were run again on idle cores, and passed |
| between `2d85edb6` and `b211ab1d`, without the last fixes to restores | six clusters on 24 idle cores | 92 cases and 3,863,190 attempts. One violation: in `model-all-slow`, one late query left a window with 98.88% of its products in time. The first run had three late ones there |
