# Workloads that the policy wasn't tuned to

**Problem.** `pack` was tuned on deadlines of 20 to 250 ms, mostly one at a time. A few scenarios with widely different deadlines
starved the short class, or were rated at a fraction of their limit. Every figure here is from virtual time, one run each.

## The first finding

A gang's linger was 2.5% of the *mean* deadline, which could be all of the shortest. It is now at most an eighth of the shortest,
and rescues are earned per shortest deadline. The ratings are for both changes. The second alone was worth 12,044 → 13,499.

| pool, deadlines | short class in time | rating | limit |
| --- | --- | --- | --- |
| 40 mid, 30 ms and 1 s | 83 → 100% | 2,842 → 11,947 | 12,287 |
| 100 mid, 60 ms and 5 s | 4.5 → 100% | 1,762 → 13,499 | 13,823 |
| 400 two-slot boxes, 25 ms and 2 s | 1 → 100% | 7,886 → 46,353 | 49,923 |

Two cases were left. Both had the first cause in the table below.

- 12 accel, 10 mid and 90 small, with 12 ms and 2 s, were rated 2,851 of 5,921. That was our loss. They are now rated 5,390.
- 60 two-slot boxes, with 6 ms and 3 s, were rated 50 of 11,531, and now 1,322. The rest is not the machines: `sim` answers 98.6% in
  time at 9,300 a second, and 99.0% at 5,000. The rehearsal keeps 5.55 ms of a deadline for hops and real hosts, which leaves 0.45 ms to
  wait and run. I kept that allowance. With 7 ms the rating went from 3,172 to 9,235, and with 8 ms from 2,962 to 10,934.

## A sweep

A throwaway generator drew catalogs and scenarios: 1 to 5 types with their own curves, slots, knees, noise up to 0.1, spreads and
quotas; 1 to 4 classes with deadlines of 15 ms to 5 s and up to 10,000 products; `gap_cv` 1 to 2; skewed clients; a budget or demand worth
35 to 600 machines; and 30 s at the rating, some with a step, an overload or a reclaim. Each went through `plan` and `sim`.
I worked on 560 of them, and then ran 300 that I hadn't looked at.

| | before | after |
| --- | --- | --- |
| **300 fresh:** runs that broke a promise | 23 | 12 |
| under-rated | 13 | 7 |
| broke another clause | 14 | 8 |
| rating ÷ limit: mean, tenth percentile, lowest | 0.934, 0.887, 0.34 | 0.942, 0.907, 0.54 |
| dollars a billion, geometric mean | 1,635 | 1,603 |
| price ÷ floor, in the 161 with a demand | 1.162 | 1.136 |
| **360 worked on:** broke a promise, or found no pool | 40 | 8 |
| **120 worked on,** with a deadline of 0.7 s or more, and most with an overload | 30 | 3 |

Of the fresh ones, 13 were mended and 2 newly broke a promise. 37 became over 1% cheaper, and 15 over 1% dearer, by 13% at worst.
The gain is smaller than on those that I worked on, so some of that was fitting.

| cause | change | example |
| --- | --- | --- |
| One large query with a long deadline takes every slot, and calls can't be interrupted | some slots stay within reach of each short deadline | 0.39 → 0.89 of the limit, with another mix |
| A short call queued behind a long noisy one allowed for one sigma of it | it allows for both calls' errors together | mean of 25 hard pools, 0.76 → 0.84 |
| A long call that overran was taken for a free slot, and up to 15 calls piled up on two slots | it stays in doubt until its result comes | 0.47 → 0.88 |
| With deadlines of seconds an overload was seen late, and the backlog then cut by refusing everything for a second | the load is judged over 250 ms, and a backlog is drained at 1% of capacity | `2.goodput` in 14 → 1 of 120 |
| Noisy slots idled through a linger of 43 ms | it is at most 3 ms | 0.80 → 0.98 |
| A gang cut calls short on a steep curve | a cut may cost 4% of the rate | goodput 0.975 → over 0.99 |
| A noisy machine waited for each result, with time to spare | it queues the next call | 97.7 → 100% in time |
| A 3 s deadline cut the rehearsed cell from 100 machines to 7 | under 88%, a cell of four times the size is rehearsed | 0.54 → 0.88 |
| A pool of one type could be insured only with that type | any type may replace it | $13.52 → $9.54 an hour |

## Keeping slots within reach

Capping every call would cost an accelerator most of its rate, so I didn't build that. Instead only so many slots may run calls
that end later than a short query can wait. The others are enough for a burst of the short class, and come from the types that lose least.
Figures are the mean share of the limit on 25 to 31 hard pools, and compare only within a row.

| option | result | kept |
| --- | --- | --- |
| those slots run short calls, or idle where a short call has under 60% of the full rate | three pools held 0.55, 0.58 and 0.93 with a threshold of 30%, and 0.87, 0.82 and 0.66 with 50%. A shorter reach then brought the third to 0.91 | both, by type |
| a tenth of a small box's credit is kept for short deadlines | 0.893 with none, 0.906 with a tenth, 0.895 with a fifth | a tenth |
| 1, 2 or 3 sigmas of burst | 0.850, 0.863, 0.866. Fewer starve some pools, and more waste others | 2.5 |
| a type that runs long calls is not counted on for urgent ones | one pool 0.53 → 0.93 | yes |
| an urgent class is always worth a short call, even under backlog | 0.835 → 0.839 | yes |
| more caution for a query that is split many ways | 0.920 → 0.895 | no |
| more caution for every urgent call | 0.869 → 0.845 | no |
| not filling an urgent call with other products | 0.850 → 0.845 | no |
| holding a slot for an urgent query that would fit once its result is back | 0.880 → 0.882 | no |
| more slots at low load | 0.863 → 0.851 | no |

## Overload with long deadlines

On the 120, with everything else in place, a slow judgement of the load broke a promise in 8 runs, a quick drain in 10, and neither in 5.
Draining at 3% of capacity failed 7 of the hardest runs, against 4 at 1 or 2%. Giving the room back in a lull took those from 7 to 4,
and a horizon of 250 ms for 500 to 3.

## What went wrong

- **Wrong guess:** I took 10% of late answers for the tail of many noisy calls, and added caution twice. Each time it lost more queries
  than it saved. Printing the late calls showed that they started up to 135 ms after their predicted time.
- Idle slots made admission think that it had room, so in an overload long queries shut out the short ones, and goodput fell to 0.78.
- Letting a gang's cut cost only 2% made `peak` 0.24% dearer. At 4% it is 0.01% dearer, with 0.4% fewer calls.
- Keeping slots on every type made `mixed` 0.8% dearer. Types whose calls are no longer than the short class's now keep none, which leaves
  0.05% at scale 1 and 0.2% at 0.1, where its p99 falls from 67 to 58 ms.
- Better ratings ended the search sooner, and `bursty-classes` got a pool that was 0.9% dearer. The search now goes on if one type beats the model.

## Held in rehearsal, missed in `sim`

Six pools with noisy calls missed 1 to 16% at their rating. No machine was probed, rested or benched. In five, queries
aged in the queue until they were dropped, and one trace showed 170 of 194 machines idle meanwhile. Both causes were in the policy.

| cause | why the rehearsal hid it | change |
| --- | --- | --- |
| A call queued behind another allowed for one sigma of the longest call on the *curve*: 26 ms of a 26 ms deadline. Nothing fitted on a busy machine, and two such machines end a round of matching | it matches at every event, and a dispatcher once in 0.5 ms. Given such turns, it missed too | the allowance is for the longest call that a query has time for |
| Whether a slot waits for its result turned on the link's jitter. The sixth pool's slots idled 4% of the time | it assumes 0.5 ms of jitter, at which they don't wait, and `sim` has next to none | less jitter than that doesn't change the choice |

All six now keep 99% in every window, and four are rated 7 to 21% more for a dollar. The seeds below are fresh.

| | before | after |
| --- | --- | --- |
| **100 with no deadline over 60 ms:** broke a promise | 23 | 14 |
| missed at the rating | 2, by 34 and 44% | 0 |
| under-rated | 21 | 13 |
| rating ÷ limit: mean, tenth percentile | 0.867, 0.692 | 0.880, 0.744 |
| **100 of any kind:** broke a promise, all by under-rating | 6 | 5 |

Of the 200, 19 became over 1% cheaper, none over 1% dearer, and none newly broke a clause. `peak` is 0.05% dearer, and 0.11% at scale 0.1.

- Allowing only for the running call, or for a full one, mended the same pools, but made `peak` 0.13% or 0.07% dearer.
- Turns in the rehearsal made `peak` 0.46% dearer, and lowered two of the six ratings by 4 and 10% though `sim` held them. I left them out.

## What is left

- All 7 fresh under-rated runs have no deadline over 50 ms. In those that I read among the others, one large query needs much of the pool
  at once, and the rehearsal's allowance is a third of the deadline.
- `paper-rm2-gpus` breaks `2.queries` and `2.products` with its own seed, and fails on 13 of seeds 1 to 200. At 38 queries a second, four misses
  break a window, and here one burst brings eight. The rehearsal, whose windows slide more coarsely, has such a window on 6 of 200 seeds.
  Its one 20-minute trial can't rule that out, and I didn't lower the rating.
- With deadlines of seconds, a queue can still stand near its bound when an overload ends, and 1 to 2% are refused in the next 10 s.
- For a demand the planner takes the cheapest pool, even if it is under-rated and one of twice the price is not.
- Slots are kept only for the classes that the workload lists.
