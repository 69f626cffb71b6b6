# Margin: who pays for a stall

**Problem.** `ea6c255` aimed every call at its deadline. On a quiet host that is the cheapest way to run. With `shaky.yaml`'s stalls it had 98.9% in
time, and on shared hosts 83 to 97%. Aiming every query a fixed time early had been tried: it reached 99.8% at 15 ms, and collapsed at 25, because a query
that had waited got a shorter call, and shorter calls made more waiting.

Figures are from `sim` at scale 1 unless they say otherwise. Runs of 15 to 40 s have few of the dispatchers' 200 ms freezes, so they compare only with each other.

## The design

The deadline stays hard, and the margin is soft. The policy picks each type's call *length* from the capacity that is spare, and a query that waits only
uses up its own margin. So delay no longer shortens calls. Each type gives up the same share of its rate. That suits the reference pool, where a small box
loses 1% at half its call length and an accelerator 11%. The planner leaves about 2% more spare than before, which is what buys the accelerators 20 ms.

| step, each on top of the last | `shaky`, 15 s | what it showed |
| --- | --- | --- |
| `ea6c255` | 98.9% | |
| spare capacity becomes margin; the same pool | 99.19% | there was little to spare |
| 33 more mid-size machines | 99.58%, $501 | |
| 20 more, with the estimator and hedging | 99.49% | no gain, and this was the puzzle |
| the load is measured only once a turn's arrivals are all counted | **99.95%**, $498 | |

**Wrong guess:** that the last step was a detail. A histogram of slack showed the margin gone 40% of the time. After a stall the first query to be read
closed a window that looked empty, and the rest opened one that looked like twice the load. The estimate believed both. Everything since has been of this kind:
the margin is only as steady as the load estimate.

| what else moved the estimate | effect | cure |
| --- | --- | --- |
| a frozen neighbour's load, for 200 ms | every cell lost its margin for 2 s; 99.72% over the whole run | a small step counts only while it lasts: 99.87% |
| the backlog of the moment | accelerator calls swung from 2,100 to 3,500 products | only a backlog that stands counts |
| a quiet cell that looked again every 80 queries | at 70% of the rating a sixth of the time counted as a rush; p99 56 ms | it looks early only if the load has doubled: 35 to 40 ms |
| a slow average that started 20% low | the rehearsal rated the pool 1.4% lower | it starts as a plain mean |
| headroom for bursts, in a large cell | 1.7% of headroom had 99.75%, 1.3% had 99.87%, and 0.8% the same (30 s) | none in a large cell. Over the whole run 0.8, 0.3 and −0.2% had 99.88, 99.89 and 99.90% |

## Each part alone

`shaky`, 40 s, seed 11, one pool. This seed has more long freezes than most.

| | in time |
| --- | --- |
| without margin (`pack-no-margin`) | 98.71% |
| without hedging (`pack-no-hedge`) | 99.83% |
| both | 99.84% |
| both, hedging 3.6 ms later | 99.88% |

So margin is nearly all of it. [Hedging](slowness.md#hedging) saves what it costs here, and little more.

## Margin costs calls

At the peak the wide margin makes 180,000 calls a second, where `ea6c255` made about 100,000. **Wrong guess:** that CPU is too cheap to matter. It is in dollars,
but a host that was 55% busy went over the edge. Real processes, `bench peak --scale 0.2` on one quiet 8-core virtual host, cores for dispatchers and workers:

| calls | cores | median latency |
| --- | --- | --- |
| `ea6c255` | 0.76 + 1.26 | 53 ms |
| floor 0.65 of the deadline | 0.98 + 1.80 | 37 ms |
| floor 0.72, and larger calls where they lose under 3% | 0.96 + 1.67 | 40 ms |
| floor 0.8, likewise | 0.87 + 1.47 | 44 ms |

In `shaky` (40 s) those three had 99.88, 99.87 and 99.70%. Neither end suits both, so a cell picks (`match.Aim`): the wide margin only while it measures
stalls and no host is busy, and otherwise the last row.

## When there is nothing to spare

`rough.yaml` starts on a pool that is too small for it. The cell gave up its margin, stalls then made calls late, hedges of them took more capacity, and the queue
stood at 15 ms: 97.5% of what it admitted was in time. Keeping the margin without refusing was worse. With high jitter a cell now keeps a least margin, and
lets queries wait a quarter as long. That holds 99% of the admitted. Applied to `shaky` too, it refused 0.44% for nothing, so it starts at a jitter of 0.15 of the deadline.

Not built: giving the accelerators the largest queries. That would lower the misses counted by queries, but only by moving them onto large ones.
