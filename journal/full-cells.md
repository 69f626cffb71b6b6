# Full cells

**The problem.** In `full-cells`, three dispatchers answer 66,000 queries a second from 250 Go clients with two deadlines. Once one was lost, the other two answered 15,000, for good.

All figures are single runs of `sim`, unless they say otherwise. *One core* is `lab/sim/testdata/past-the-cpu.yaml` at a steady rate, in its last 3 s.

## Where the loop's time went

On one core, at 33,000 offered and 6,200 in time, the loop made 44,000 writes and 36,000 reads a second. Those took 0.76 of it. With so many clients, nearly every query has a read and a write to itself, whether it is answered or refused.
So a refusal costs about 0.6 of an answer, and each tenth of the core that goes on anything else costs about 8,000 answers a second. No rule of admission was at fault.

| change, each on top of the last | in time at 25,000 | at 33,000 | at 45,000 |
| --- | --- | --- | --- |
| none | 10,200 | 6,200 | 4,300 |
| One side connection for each client, and not two, which pings every 150 ms. Pings had taken 0.3 of the core | 25,000 | 17,500 | 8,500 |
| A ration is told once in 16 queries at most. That had been 6,600 writes a second | 25,000 | 24,500 | 15,100 |

With one deadline there are no sides. That had 33,000 and 23,900 at the two higher loads, and has 33,000 and 26,000.

`full-cells` now answers all 66,000 after the loss: 40,000 in full, and the rest short. Once the new machines serve, 55,000 are in time and in full, and the other 11,000 are refused.

| tried, and dropped | at 33,000 | at 45,000 | why |
| --- | --- | --- | --- |
| No parking | no change | | That was our first guess, since the cell parked a quarter of its machines |
| A full loop announces no new weight | 24,600 | 15,300 | Too little gain |
| The gate aims at turns 1.7 times as long | 27,300 | 18,400 | Twice as many are late, which breaks `2.shedding`. [Real cores prefer short turns](flat-goodput.md#what-failed) |

## Shortening for want of CPU

A short list spares the dispatcher some bytes and batches, but not its read and its write. These runs cut every list that may be cut. Each cell has the share of the queries that were answered, and then of the products that were scored.

| lists are cut to | at 33,000 | at 45,000 |
| --- | --- | --- |
| no cut | 72%; 68% | 32%; 26% |
| 0.75 | 80%; 58% | 34%; 22% |
| 0.4, their least | 99.7%; 41% | 40%; 14% |

So the cut that keeps `2.shorten-first` loses two fifths of the products, and breaks `2.goodput`. A full loop can't keep both clauses. It still refuses, since more load must not give less goodput.

## What stands in the way

**Every promise in `full-cells`** needs 33,000 whole lists a second from each of two loops, since the demand is fixed. They carry about 29,000. The checker's limit for them is 41,000, from runs with few clients, so the rating breaks `2.under-rated` too. Only cheaper reads and writes, or more dispatchers, can close that gap.

**`bench market-short --scale 0.1` doesn't hold.** These are two runs on a 32-core virtual machine, before and after [the fix for quiet models](bugs/refused-among-whole-lists.md). Other changes lie between them. The pools grew differently, so the second doesn't show what the fix gains or costs.

| | answered in the worst 10 s | refused | late or expired | broken |
| --- | --- | --- | --- | --- |
| before | 98.9% | 5,300 | 15,200 | `2.shorten-first`, by quiet models in the surge. `2.model`, `2.queries`, `2.products` and `2.group` |
| after | 96.9% | 13,700 | 42,300 | `2.shorten-first`, by the busiest models. The same four, `2.shedding`, `2.goodput`, and `2.under-rated` for 5 s |

In both, the first 140 s refuse next to nothing, through the lost zone. The misses come at 50,000 a second, while the pool doubles and copies move three times a second. The second run then had 500 to 1,500 late answers a second, and as many refusals of whole lists.
Its dispatchers' first loops were 42% busy over the run, and their threads waited for 1.4 cores. A full loop in the busiest cell would explain it, but no cell was measured by itself. A third run was to do that, and was void: 7.8 cores were withheld.

`sim` keeps every promise in the same surge at that scale, for the 45 s before any new machine serves. At scale 0.02, the whole run broke `2.model` for a few models in the same late phase. That was before the fix.
