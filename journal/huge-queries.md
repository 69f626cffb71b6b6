# Rare huge queries

**Problem.** In `huge-rare.yaml` one query in a hundred has 10,000 products, and the rest 50. The planner chose 59 small boxes and rated them at
53% of their limit. That broke promise 2 twice: the rating was under 80% of the limit, and yet windows missed over 1% of their products.

## No policy holds 80% there

The boxes score about 700,000 products a second while they have credit, so one deadline has room for under four huge queries. At 80% of the limit
that is an M/D/1 queue at a load of 0.56 with a wait of at most 2.85 services, which loses about 1.6%. `pack` loses 2.1%.
So the fault was the planner's: it chose a pool on which the promise can't be kept.

| pool | $ an hour | rated | share of the limit | |
| --- | --- | --- | --- | --- |
| 59 small, as before | 3.36 | 2,023 | 53% | rated too high |
| the cheapest that holds the demand | 4.60 | | under 80% | breaks the clause on under-rating |
| the whole budget, 85 machines | 14.97 | | 71% | the same |
| **13 mid and 12 small** | **6.30** | 2,096 | 39% | under 30 machines, which the clause leaves out |

The planner now tries fewer, stronger machines, and larger pools, and takes the cheapest that keeps the promise, at up to twice the price.
For traffic that wasn't declared it pays a fifth more at most. Here the premium of $1.70 buys no more capacity, only a pool that the
clause doesn't cover, and `plan` says what it costs. Where a larger pool reaches 80%, the premium does buy capacity.

## The rating was too high

Three or four misses break a window, and they come together, minutes apart. A trial lasts 40 s, so it often meets none.
A trial eight times as long would take a minute of CPU for each plan. Multiplying the sizes, at the same products a second, makes the bursts come sooner instead.

| sizes × | the pool chosen | rated | runs of 90 s in `sim` at the rating that broke a window |
| --- | --- | --- | --- |
| 1 | 59 small | 2,023 | 1 of 1, and 5 of 10 rehearsals a little under it |
| 1.2 | 8 accel, 2 mid, 17 small | 2,074 | 2 of 8 |
| 1.25 | 1 accel, 10 mid, 18 small | 2,271 | 2 of 10 |
| **1.35** | 13 mid, 12 small | 2,096 | 1 of 20 |

Pools that hold 80% or more of their limit never broke a window in 10 rehearsals at 80%, and would lose 3 to 10 points by this. So it applies only
below that. Such a plan takes about 30 s of CPU, against 13 s before.

**Wrong guess:** that one refused huge query set off the overload rule, and that this caused the next refusals. Making that rule eight times slower changed nothing.
