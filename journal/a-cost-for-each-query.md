# A batch's time has a part for each query

**Problem.** A small sequence model took 1.9 ms, plus 1.9 ms for each shopper's history, plus 0.011 ms a product. For 592 products that was
8.6 ms with one history and 38.5 ms with 16. Curves knew only products, so with queries of 37 products it was rated for 1,021 a second, and
held about 400. The matcher also ended nearly every batch by splitting a query, which has the model read that history twice.

**Decision.** A type has a `query_time`, and a batch takes `curve(products) + query_time × parts`. Simulated machines, bookings and rehearsals use
that exactly. The planner's limit takes a batch of n products to hold n ÷ the mean size of queries, and one at least.

## How the matcher uses it

The policy does all its arithmetic in products: the queue's length, a cell's capacity, the size of a batch. A second dimension in all of that
would have touched every rule, and cost every model CPU. I built three designs that keep one dimension, each on top of the last:

1. **Fold.** Add the time of n ÷ mean queries to the curve, and change nothing else.
2. **Work.** Also count each waiting query for its own time, in products of the mean query (`Type.Work`). Batches are planned in that unit, and
   their products are counted out by exact times as they are sent. A batch is still filled to the brim by splitting its last query.
3. **Split only where it pays.** A split costs one more `query_time`. If the rest of the query would take less than that, the batch runs over its
   planned length and takes it, deadline allowing. If the query could wait for the next batch, a split saves only the unused share of one
   batch's fixed time, and is made only if that is more.

These are queries a second by `sim --find-capacity`, one seed, with a deadline of 60 ms. "Wide" is `scenarios/sizes.csv`, whose mean is 244.

| model: fixed + each query + each product, in ms | sizes | machines | fold | work | all three | limit | rating ÷ capacity |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.9 + 1.9 + 0.011 | mean 37 | 1 | 290 | 316 | 321 | 420 | 0.93 |
| | | 4 | 1,396 | 1,491 | 1,529 | 1,679 | 0.98 |
| | | 40 | 14,933 | 15,971 | 16,147 | 16,789 | 0.98 |
| | wide | 1 | 126 | 137 | 140 | 211 | 0.44 |
| | | 4 | 650 | 685 | 727 | 846 | 0.96 |
| | twenty of 1 to one of 1,000 | 1 | no rating | 180 | 181 | 398 | 0.33 |
| | | 4 | 1,036 | 1,355 | 1,371 | 1,591 | 0.91 |
| 1 + 10 + 0.01, two slots | wide | 1 | 49 | 78 | 95 | 158 | 0.57 |
| | | 4 | 246 | 502 | 542 | 633 | 0.94 |
| | | 40 | 1,442 | 5,774 | 6,130 | 6,326 | 0.97 |
| 3 + 0.2 + 0.001, two slots | wide | 1 | 3,720 | 3,758 | 3,780 | 4,021 | 0.96 |
| 2.2 + 3 + 0.082 | wide | 4 | 48 | 61 | 64 | 168 | 0.13 |
| | | 40 | 1,241 | 1,330 | 1,422 | 1,681 | 0.99 |

Folding alone fails where sizes are uneven. It takes a query of 1,000 products for 27 mean ones, so it cuts it into parts that each pay again.
Counting work gives most of the gain, up to fourfold. The rule for splits adds 1 to 22%.

The four low ratings are of pools that have room for only a few of their largest queries in a deadline. Those are rated for what holds for hours,
and the search plays 30 s. It isn't `query_time`'s doing: one machine with the same limit and none is rated at 0.21 of its capacity.

With no `query_time` the new code doesn't run. `peak` at scale 0.03 gave the same counts and percentiles before and after, in 2.8 to 3.1 s of CPU
before and 2.9 to 3.0 s after, three runs each.

## Tenants

Shares were counted in products, so a flood of one-product queries was within its share and took the whole pool: the other tenant had 0.4% in time in
its worst 10 s. Each query is now charged its work, and that tenant has 100%. The checker still reports such a run, for 88% of the rated *products* in an
overload where the promise has 97%. No policy could do better, since the machines' time goes on queries.

## What is approximate

- Work is counted by the type that does most of it. Where types differ in their ratio of query time to product time, admission is a little off for
  the others. What is sent is always timed by the machine's own type.
- Admission plays the queue out as if any query could be split for free.
- A type with a `query_time` never has its slots coalesced, since batches of whole queries can't be cut to end together.
- A real model on shared machines has the catalog's `query_time` times its measured cost.
- The policies that are kept for comparison size their batches by the curve alone.
