# Rating by rehearsal

**Problem.** The saved rating must be one that the pool holds, in every 10 s, for any catalog and workload. It must also
be at least 80% of the limit, and each percent given away is a percent on the bill.

**Options.** A closed formula on the planner's linear estimate, or running the real policy on a cell in virtual time.

Both were applied to the planned pools of 44 random catalogs and workloads under `pack`: 1 to 4 types, noise up to 0.2,
knees, 1 to 3 deadlines, `gap_cv` 1 or 2, and 2 to 5,700 machines. The yardstick was a longer rehearsal of the whole pool
on another seed. It shares the rehearsal's model, so this compares the options, and doesn't test the model.

| rating | over the yardstick | highest | median |
| --- | --- | --- | --- |
| 0.95 × estimate | 15 of 44 | 5.4× | 0.98 |
| 0.90 × estimate | 12 | 5.1× | 0.93 |
| (1 − 0.5 cv/√machines) × estimate | 10 | 4.3× | 0.95 |
| (1 − cv/√machines) × estimate | 7 | 2.8× | 0.86 |
| rehearsal | 0 | 0.99× | 0.94 |

No constant makes a formula safe, because what a pool holds turns on the size of its largest queries, on noise, and on the
policy. Rehearsal was chosen. It costs tenths of a second for a new shape of cell, and follows the policy as that changes.

Against `larkspur sim SCENARIO --policy pack --find-capacity`, which runs the whole cluster's code:

| scenario | rating | capacity | ratio |
| --- | --- | --- | --- |
| peak, scale 0.1 | 30,018 | 30,842 | 0.97 |
| tight, 0.1 | 30,002 | 30,826 | 0.97 |
| wide-deep, 0.1 | 30,001 | 31,284 | 0.96 |
| mixed, 0.1 | 30,002 | 30,978 | 0.97 |
| the same four at 0.01 | | | 0.97 to 0.98 |
| paper-wnd | 1,604 | 1,684 | 0.95 |
| paper-rm2 | 138 | 156 | 0.89 |
| paper-dien | 656 | 762 | 0.86 |

The goal was 0.95 or more, and two pools of 6 and 16 machines miss it. There, one burst spoils a window, and 30 s can be
lucky. On 20 seeds, `paper-dien` kept the promise for its whole minute 19 times at 663 queries a second, and 12 times at 716.
`paper-rm2` kept it for three minutes 18 times at 140, and 5 times at 145. The promise comes first.

A trial on such a pool has a dozen windows or more, and holding the worst to 0.6% counts luck twice. Each cell below is the rating, and
how many of 70 runs at it kept every window (60 s, and 180 s for `paper-rm2`).

| worst window may miss | paper-dien | paper-wnd | paper-rm2 | one machine of 100 a second |
| --- | --- | --- | --- | --- |
| 0.6% | 638: 70 | 1,586: 70 | 137: 66 | 102: 70 |
| 0.8% | 660: 70 | 1,601: 70 | 137: 66 | 104: 67 |
| 1% | 673: 70 | 1,619: 69 | 139: 64 | 104: 67 |

So 0.8% is allowed, but only where a window holds 5,000 queries. Eight such pools then kept the promise in all of 448 minutes.
None of these brings `paper-dien` or `paper-rm2` to 95% of its capacity.

## Near 80% of the limit

Five of 400 random schedules once failed `2.under-rated`, at 70 to 80% of the limit. All five passed by the time I replayed them,
after changes to the policy. But pools like theirs were still close to the line: small boxes, and one query in ten of 2,000 products.
Some held 80% in rehearsal, and only the 2% and 2σ took them under. I tried giving those up, as far as 80% and no further.
Each run is a minute in `sim` at exactly the rating, on another seed.

| pool, deadline | rating | runs under-rated | runs with a window under 99% |
| --- | --- | --- | --- |
| 30 boxes, 45 ms | 78.2% | all | 0 of 80 |
| | **80.1%** | none | 1 of 140 |
| 34 boxes, 40 ms | 77.7% | all | 1 of 80 |
| | **80.1%** | none | 4 of 116 |

It isn't free, but it trades a sure violation for a rare one, and stays within what was rehearsed. Where the rehearsal itself is
under 80% nothing is done. With queries of 3,000 products, 42 boxes are rated at 71%, though three runs at 80% had 99.6% in
time overall. Misses rise slowly with the load there, so allowing 0.6% and not 1% costs many points of rating.

## Deadlines that no pool holds

In the audit, a few one-product queries with deadlines of 1 to 20 ms took the rating of 37 healthy boxes to 0. The mix kept any
deadline that the quickest call could meet, and those boxes can't answer 99% within 7 ms at any rate. A fixed least deadline
wouldn't do: with 2% of such queries beside a 250 ms class, the planner found no pool at 8 ms, one rated at 74% of its limit at
10 ms, and one at 92% at 14 ms. So a new, shorter class is rehearsed before it is adopted, on the pool and then on the plan for it.
A class that only other machines can hold is still adopted, and the rating is low until they have booted.

## What went wrong

- The first baseline plan took over two minutes. KAIROS's assignment cost 200 to 330 µs a query near capacity on 58 slots.
  Baselines are now rehearsed on about 40 slots, with fewer queries.
- Rounding a baseline's cell down to whole base machines hurt: 2.7 a cell became 2, and `peak` at scale 1 was rated at
  222,000, not 295,000. The number of cells is now chosen so that base machines divide evenly.
- Queries of 10,000 products took 10 s to rate. A trial's length now follows its calls, not its queries.
- One random pool of 131 machines was rated at 3% of its limit, against 70% on the yardstick. The guess was that cutting
  the cell down had made it too small for its queries. A rule against that moved other pools by up to 2%, and this one not
  at all. The cause is that the policy misses about 0.1% there at any load, so among many windows one goes over 0.6%, and a
  lower rate only makes the windows smaller. That is not fixed.

Of the 29 random pools with 30 machines or more, 6 were rated under 80% of their limit. For 4 of them the yardstick was
under 80% too.
