# Matching: what goes into the next call

**Problem.** KAIROS runs one whole query a call. On `peak` an accelerator then spends two thirds of its time on its fixed
cost, and the first version paid $601 a billion against a floor of $469. Products are scored independently, so a call can
hold any products that have time for it. The question is which.

Figures here are from the planner's rehearsal (one cell, virtual time, 150,000 queries a trial), as a share of the limit.
*Capacity* is the highest rate with at most 0.6% missed in every window and group. The cells are `peak` with 20 accelerators,
16 mid and 150 small (one of two cells at scale 0.1) unless named.

## Bind late

Two designs were considered. One reserves a place in a future call when a query arrives, which makes admission exact.
The other fills a call just before its slot frees. I chose the second on paper, and didn't build the first: a reservation is
void whenever a noisy call overruns or a worker dies, and both happen all the time.

## Three rules for choosing a call

| rule | capacity: peak | tight | mixed | goodput at 110%: peak | mixed | CPU for 600,000 queries |
| --- | --- | --- | --- | --- | --- | --- |
| **the oldest queries that allow nearly the best rate; urgent ones left to types that lose less** | 0.991 | 0.977 | 0.995 | 0.987 | 0.997 | 0.5 s |
| earliest deadline first, however short that makes the call (`pack-oldest-first`) | 0.989 | 0.976 | 0.980 | 0.963 | 0.963 | about the same |
| least-cost assignment of packed calls to the next 24 slots (`pack-min-cost`) | held 0.98 | | | 0.979 | | 16.1 s |

On the six machines of `paper-dien` at 60, 70 and 80% of the limit, the first rule missed 0.03, 0.22 and 1.27%, and the
assignment 0.03, 0.27 and 1.47%. With 48 slots the assignment was too slow to finish the comparison.

**Wrong guess:** I expected the rule to matter most. In a large cell at 98% load the queue holds under 2 ms of work, so
every query is young and any rule does. What earns the capacity is *gathering*: leaving products for an accelerator
that is about to free, and waiting a millisecond for a call to fill. The rule matters in overload and with several deadlines.
The assignment is no better anywhere, at 30 times the CPU.

## Admission

1. **A fixed bound by Little's law**, at the wait where calls lose 15%, tightened once a backlog had stood for four
   deadlines. At 110% load goodput fell to 0.73–0.84. A longer wait means shorter calls, which means a longer wait. The
   tightening then emptied the queue, the policy took that for calm, and the cycle began again.
2. **Bound the loss by the spare capacity.** A backlog is stable only while the efficiency that it costs is less than what
   the cell has to spare. With that, and no short calls for doomed queries under backlog: 0.97–0.99 at 110%. Kept.
3. **Feedback.** The estimate still over-admitted on small or noisy cells: 4% of admitted queries missed on a pool of small
   boxes at twice its rating. Each drop now shrinks the bound, and admissions restore it. That case fell to 4 queries in 200,000.
4. **Slots in phase.** With four slots that free together, the queue filled at once and then everything was refused for a
   whole call, even after the overload had ended: 16 of 30 seeds of a two-machine test broke promise 2. Counting products in
   flight against the bound, above and below their mean, made it much worse (8 of 8), because it raised the peak. Only
   *lowering* the bound by what is yet to be scored before the next slot frees worked. That left 2 of 100 seeds failing.

## The end of an overload

`e2e/testdata/overload.yaml` failed in CI, and in 58 of 3,000 simulated seeds. Every miss was a refusal, nine in ten of them within
0.2 s of the load falling. In overload the queue stands at its bound, so at 80% load it has no room for chance until it has drained.
Fourteen more small pools and steps, 100 seeds each, showed three more faults:

- The bound looked only at the next slot to free. The long gap can come after any of them, and then everything is refused through it.
- A step to six times the rating filled the queue before the next estimate of the load, and over 1% of the admitted were dropped.
- With deadlines of 0.6 and 2 s, the long class built a backlog that shut out the short one for seconds. That failed every seed.

An overload now holds back a reserve, and gives all classes one bound. A few long gaps between arrivals give the reserve back.

| | `overload.yaml`, seeds failed | misses after each overload | the other 14 |
| --- | --- | --- | --- |
| before | 58 of 3,000 | 2.8 | 258 of 1,400 |
| looking past the next slot, with no reserve | 1 of 200 | 1.2 | |
| **with a reserve, given back in proportion to the lull** | 2 of 6,000 | 0.5 | 8 of 1,400 |
| given back by the likelihood ratio | 0 of 1,000 | 0.45 | the same on five, and worse on bursts and on two deadlines |

The reserve costs 1% of that pool's goodput in overload, and nothing on large cells. A reserve twice as large changed nothing. What is left is
chance: in the failure that I read, nine queries came within 14 ms just after the load fell, which is faster than the overload was. Half of the other
eight are on a pool rated at 53 a second, where two misses are 1% of a size quartile.

Trust had a like fault. It came back only with admissions, so after three stalls two machines broke promise 2 in 57 of 100 seeds.
It now also comes back with time while there is capacity to spare: 0 of 100.

## Long calls cost small cells their buffer

A call that takes the whole deadline keeps work on one machine while others idle. On `paper-rm2`, whose curves are nearly
straight, the longest calls gave 0.80, and calls of a third of the deadline 0.87. The policy now picks each type's longest call by
weighing its rate against the burst that the cell could then absorb. For large cells that changes nothing.

A coordinate search over 15 constants, on 20 cells, moved the mean capacity from 0.867 to 0.871. The optimum is flat, so the
constants are round numbers. Not reserving for a type that can't fill its call in time was worse (0.857–0.862).

## Leave some of the deadline unused

The first real runs had a median of 56.6 ms, and 0.4% of answers were late through stalls of a few milliseconds. A call now
leaves up to a fifth of its time unused where that costs under 1% of its rate. The median fell to 51 ms, and capacity on
`peak` from 0.991 to 0.987. On a pool of five huge machines it seems to cost 1.5 points in overload.

## What is left

Pools of 6 to 16 machines reach only 0.68 to 0.88 of their limit, since a deadline holds just 25 to 55 queries there, and the
rehearsal allows 5 ms of it for hops and jitter. I expected a better policy to gain much of the rest. Two checks say that it can't:

- Each of 24 constants was moved both ways, on 14 cells, by the load at which a long trial misses 0.5%. None gained half a point on average.
- A throwaway model with exact admission, which books each query into a future call on noiseless machines, reached 0.709 on four of
  `paper-dien`'s GPUs and 0.842 on four of `paper-wnd`'s. `pack` reaches 0.692 and 0.847.

On `bursty-classes` at three times the limit, goodput is 0.90 on the two mixes with many GPUs that were tried.
