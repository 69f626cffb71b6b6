# What two or three real servers hold

**Problem.** Two servers whose limit is about 150 queries a second were rated for 0 to 13. The question was how much of that gap is real.

The model is the example's LightGBM ranker, which takes 1 ms for a product and 15.5 ms for 1,000. These are `plan`'s ratings. Four models that share the machines get about 1% less.

| products, and deadline | limit of two | two, before | two, now | three |
| --- | --- | --- | --- | --- |
| 20 to 800, 250 ms | 858 | 693 | 682 | 1,144 |
| 500, 50 ms | 261 | 98 | 122 | 252 |
| 200 to 2,000, 100 ms | 233 | 63 | 84 | 201 |
| 200 to 4,000, 100 ms | 159 | 4 | 6 | 22 |
| 400, and 8,000 in one query of 1,000, 100 ms | 320 | 0 | 0 | 100 |

## The part that was ours

No query runs on [every server](fatal-queries.md). So in a pool of two, the rest of a split query was held until its first part came back. By then a later query's batch was ahead of it, and admission hadn't counted it.

| option | what one rehearsal holds, in rows 2, 3 and 4 |
| --- | --- |
| as before | 137, 98, 10 |
| no limit on the work that a small cell owes, since most misses were refusals | 137, 98, 10. A wrong guess |
| let a query use both servers | 162, 129, 13. Not built, since one query could then end the pool |
| **queue the rest on the same machine, if no query to come could be more urgent** | 154, 123, 16. Built |

It was first built for every pool. On four servers, 8 of 68 large queries then became late, because a held part can be split among the other three. So it is only for two.

The rating's longer trials had a hole, which this uncovered. If no rate down to 40% passed all eight, they concluded that the rate didn't matter, and left it whole. Row 4 was then rated for 14, which broke a window in 10 of 20 runs of six minutes.
They now take the low rate if fewer trials fail there.

## The part that is the promise's

In row 4 the largest query takes a machine for 62 of its 100 ms, so three together are one too many. At 16 a second, 0.03% of the products are missed, and at 32, 0.5%.
But a window of 10 s then has so few that **one** such miss breaks it. A higher rating would be true of the hour, and false of every 10 s. A model with under a tenth of a cluster's load has windows of 2,000 queries, and there the rehearsal holds 28.

In row 5 the largest query needs 124 ms on one server. It always misses, which is 1.3% of the products at any rate, so 0 is true. Even on both servers the rehearsal holds only 6 a second. The cure is a third machine, as `plan` says.

## On real processes

A Go client sent Poisson load to LightGBM servers. Everything shared four cores of a host that was overloaded with other work, and each figure is one run of 15 or 20 s. The shared pools held four models, each in its own process.

| pool | rated | the worst window's misses, by load |
| --- | --- | --- |
| row 2, two machines, before | 98 | 0.2% at 95; 1.9% at 122; 1.7% at 150 |
| the same, now | 122 | 0.8% and 1.02% at 122; 2.7% at 150 |
| row 3, two shared, before | 48 to 66 | none at 60; 1.7% at 100 |
| the same, now | 65 to 79 | 0.6% at 83; 5.7% at 110 |
| row 3, three machines | 201 | none at 200; 0.9% at 240 |
| row 3, three shared | 154 to 181 | none at 160; 0.4% at 200 |

So these ratings are about 75 to 100% of what the pools held. Row 2's has no slack left on such a host, and one of its two runs just broke a window. The runs are too noisy to show the gain, which rests on virtual time.
