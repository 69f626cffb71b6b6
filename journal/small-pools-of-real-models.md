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

## A second look: one to four servers

Tiny pools were still rated at 0.13 to 0.57 of what they seemed to hold, and one noisy machine at 19 a second where `sim` held 200. To tell the policy's part from the rehearsal's, each pool was played
at fixed shares of its limit, beside an *ideal queue*: one that scores at the limit's rate, with no cost for a batch and no noise, and refuses only what would be late.

The profiles are real ones: trees take 0.5 ms and 11.5 ms for 1,000 products, and the sequence model 3 ms, 1.1 ms for each query, and 14.6 ms for 1,000. Sizes are `scenarios/sizes.csv`, and the deadline is 60 ms.
Each figure is the percentage of products missed, over four trials of five minutes.

| pool, and its noise | load | ideal | before | now | by |
| --- | --- | --- | --- | --- | --- |
| 2 tree servers, 0.05 | 0.9 | 0.03 | 3.7 | 0.6 | pinning |
| | 1.5 | 33.2 | 39.6 | 34.9 | pinning |
| 2, 0.2 | 0.8 | 0 | 0.66 | 0.26 | pinning gives 0.56, and daring the rest |
| 1, 0.05 | 0.7 | 0.009 | 0.093 | 0.061 | daring |
| 1, 0.2 | 0.6 | 0.001 | 0.37 | 0.12 | daring |
| 1 sequence server, 0.25, queries of 37 | 0.7 | 0 | 2.1 | 0.73 | not waiting gives 1.25 alone, and daring about 1.5 |
| 2 tree servers, 0.2, whole queries | 0.9 | | 0.86 | 0.57 | daring |

- **Pinning.** The policy filled each batch by splitting its last query. With two servers the rest had to follow on the same one, as a small batch that paid the fixed cost again. Without that rule the first row is 0.28. Now a
  cell of two ends its batches where queries end, and gives a query only to a machine that can finish it. So a slow second server no longer lowers a rating: a fast one that is rated for 1,615 alone had 365 beside it. Two servers
  that stall on each new size gain too, from 93.3% in time to 96.0%.
- **Daring.** Every batch was planned 2.8 standard deviations long, so a machine with a noise of 0.2 refused what it would have answered four times in five. A cell of one or two slots now goes without 70% of that, less as it refuses more.
  In an overload at most 0.3% of all queries are late. For whole queries the same share lengthens the longest wait. Leaving out their allowance for noise did nothing.
- **Not waiting.** A noisy machine got its next batch only once the last was back, in case another freed first. A cell's only machine has no other.
- **A light load** no longer waits for a batch to fill, while a small cell is under half busy. At a third of its time, the median fell from 2.9 ms to the 2.2 of a call to an idle machine.
  That is only for machines whose fixed time is under 1 ms. Two that take 8 ms were rated a tenth lower without the wait.

| what failed | result in the fifth row, at 0.6 and 0.9 | |
| --- | --- | --- |
| as before | 0.37, 6.1 | |
| no limit on the work that is owed, no limit on the wait, or always the longest batches | 0.37, 6.0 to 6.1 | Three wrong guesses. None of them binds under the limit |
| admit by mean times, and still send with caution | 0.10, 9.5 | What it admits is then cut into short batches |
| add the batches' errors as squares | 0.24, 5.5 | Right in theory, and a third of the gain |
| never any caution | 0.10, 6.2 | Two servers then miss 7.5% at 0.9, where they missed 3.6% |
| admit everything | 0.16, 34 | |
| dare in cells of up to 32 slots | | 30 small machines fell from just over 80% of their limit to 79.8% |
| dare with up to four | | Four tree servers were rated no higher, and four GPUs were rated higher than they held |

### The rehearsal's part

A trial may miss 0.6% in a window, to leave a margin for the hours that it doesn't play. It has 80,000 queries, which is 40 s at 2,000 a second, but 20 minutes at 60. So the nine trials held a tiny pool to that margin for three hours.
The margin now covers the first 100 s of each trial, and the rest must keep the promise's 1%.
Under 50 queries a second it still covers all. Without it there, `paper-rm2-gpus` was rated for 28.1 in place of 23.6, and broke a window in 5 of 60 runs in place of 2. Three times as many trials gave 26.0, and 4.
It also covers all with over two machines. Seven small ones rose from 125 to 159 without it. That put a tenant's undeclared large queries within its share, and one of its 19 was missed before the rating followed.

| rating ÷ limit | before | now | 99% of queries over a run holds up to |
| --- | --- | --- | --- |
| 1 tree server, 0.05 | 0.66 | 0.67 | 0.87 |
| 1, 0.2 | 0.41 | 0.47 | 0.77 |
| 2, 0.05 | 0.77 | 0.82 | 0.92 |
| 1 sequence server, 0.05 | 0.14 | 0.40 | 0.70 |
| the same, queries of 37 | 0.69 | 0.72 | 0.82 |

### What stands in the way

The last column is no rating, since the promise is for every 10 s, and by products too. On one server with uneven sizes, chance breaks a window long before a whole run has 1% missed.

- The first row breaks none in 20 minutes at 0.7, and one in every five minutes at 0.8. Even the ideal queue breaks one in every five minutes at 0.9, where it misses only 0.7%.
- A server that takes 4 ms, and 19 ms for 1,000 products, has 99% of its queries in time at 150 a second. At 60 to 80 it misses only 0.007 to 0.03%, and still breaks a window about once an hour, since two of its largest queries are that window's 1%.

So such a pool is rated at 0.25 to 0.8 of what a short test shows, and a higher rating would be untrue. Two servers, or even sizes, bring that to about 0.9.
