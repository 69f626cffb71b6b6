# Making the baselines strong

**Problem.** Every saving is quoted against KAIROS, so a weak or slow KAIROS would flatter the product. The starting design gave a
figure for each baseline from an independent rough simulation. Ours had to reach those, and run in real time.

All figures are from the rig in `lab/policies/baseline`: one cell, Poisson arrivals, 0.5 ms a hop, no processing cost, and
a bisection for 99% of queries in time over 10,000 to 20,000 queries. They are good to a few percent. The unit is queries a
second for each dollar an hour. Mixes were picked by hand from 4 to 10 tried, and the KAIROS figures are from before the warm
start below; a test holds the three peak figures at or above that design's.

| scenario | `kairos` (design) | `kairos-guarded` (design) | `least-request` (design) |
| --- | --- | --- | --- |
| peak | 438 (407) | 536 (505) | 412 (393) |
| tight | 305 (278) | 385 (281) | 229 |
| wide-deep | 1,195 (1,066) | 1,236 (1,166) | 1,132 (1,191) |
| paper-rm2 | 52 (43) | 54 (41) | 20 (17) |
| paper-dien | 233 (208) | 234 (205) | 201 (152) |
| paper-wnd | 501 (466) | 504 (472) | 603 (519) |

**A wrong guess.** `kairos` first scored 167 on the peak, and that looked like a bug. It was the mix: 4 accelerators, 3 mid and
30 small boxes. KAIROS favours the slowest type, drives the small boxes past their knee, and goes on predicting their profile's
times. With 2 accelerators and 10 mid boxes it scores 438.

## Counting alike

`--find-capacity` holds `pack` to 99% of queries and of products in every 10 s, and a baseline only to 99% of the whole run's queries.
That favours KAIROS, whose misses are its largest queries: where it misses 1% of queries, it misses 2.4 to 3.7% of products. One search is
also a lucky or unlucky 30 s. Here each figure is the rate that half of 28 seeds held for 30 s, in `larkspur sim NAME --qps Q --seed N`,
in queries a second for a dollar an hour.

| | by queries: `pack`, `kairos` | ratio | in every 10 s: `pack`, `kairos` | ratio | each as `--find-capacity` counts it |
| --- | --- | --- | --- | --- | --- |
| paper-rm2 | 66, 52 | 1.26 | 64, under 8 | over 8 | 1.23 |
| paper-dien | 325, 220 | 1.48 | 308, 193 | 1.59 | 1.40 |
| paper-wnd | 729, 484 | 1.50 | 712, 438 | 1.63 | 1.47 |

By queries, 1.4 times KAIROS on `paper-rm2` would be 73, and the limit of any pool there is 68.

## Where the paper is silent

- A machine with several slots counts once for each.
- The network's round trip counts against the deadline, and its usual delays against the 2% margin.
- A query larger than any call is dropped. Splitting it would be the product's idea, not the baseline's.
- Guarded never sends a pair that it expects to be late, and drops a query once every machine would be.

## The assignment

| | share of a core at 2,000 queries a second | at 2,400 | at 7,000 |
| --- | --- | --- | --- |
| shortest augmenting paths, afresh each time | 0.07 | 0.36 | 1.25 |
| **repair the previous matching; skip it if no idle slot can take any query** | 0.04 | 0.08 | 0.31 |

That is `go test -bench Cell ./lab/policies/baseline`, one run each, on 37 machines that hold about 2,450. The first version was
thought fast enough, until rating rehearsals took seconds. Costs are nearly a product of a query's size and a slot's speed, so each
new row moves every price, and the search always meets its worst case. Keeping the prices avoids that. Both forms are checked against
brute force. The work still grows faster than the square of the cell's size.

## Batching behind the balancer

Accelerators alone. The window and the longest merged call are shares of the deadline.

| window / longest | peak | tight | wide-deep | paper-rm2 | paper-dien | paper-wnd |
| --- | --- | --- | --- | --- | --- | --- |
| 0 / 0.2 | 246 | 174 | 830 | 22 | 150 | 477 |
| 0 / 0.4 | 370 | 195 | 931 | 20 | 186 | 603 |
| **0 / 0.6** | 412 | 229 | 952 | 20 | 201 | 603 |
| 0 / 0.8 | 402 | 242 | 952 | 20 | 201 | 603 |
| 0.05 / 0.6 | 414 | 238 | 952 | 19 | 203 | 599 |
| 0.1 / 0.6 | 402 | 219 | 952 | 18 | 199 | 596 |
| 0.2 / 0.6 | 402 | 219 | 948 | 15 | 186 | 565 |

Near capacity a server is always busy, so batches fill by themselves, and no window does clearly better than none. The balancer is
blind to size, as such balancers are, so on the peak it does badly with any type that can't finish a large query in time.

## The knee

`bench scenarios/knee.yaml --policy least-request`, on real processes, with the p99 of each second taken from the record: 25 to
33 ms for 15 s at 95% of the sustained rate. With 10% more load: 37, 37, 35, 455, 1,020 ms, and 4.3 s in the tenth second.
In the simulator, seeds 1 to 5 passed 400 ms in the third to seventh second.
