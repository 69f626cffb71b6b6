# One matcher for shared machines

## The problem

`sim market --scale 0.1` had 96.4% in time over its first 20 s, and its worst model 90.9%. In a surge to 1.67 times the rating, only 70% were answered. The same cluster with one model met every mark.
Shared machines also had a loop of their own to pick a machine, and their own test of room.

Counts for each machine and version showed three causes.

- **Every machine was 100% busy at 0.91 of its limit.** The accelerators ran batches of 700 products, which is two thirds of their best rate, while slow machines nibbled at the large models' queues. [Placing](placing.md) cured most of this.
- **A version with one to four slow machines in a cell lost 5 to 25%,** mostly late. Admission went by a mean rate, which says nothing where one query takes every slot.
- **Lists were cut by the version's own queue.** That is short even when its machines are swamped, so the cuts began only once every queue was stale.

## The design

Each version has a whole `Policy`, with its own heaps of the machines that hold it. A machine has one member in each, and all of them read one timeline. `Shared` only orders the versions' turns.
So a version with three slots plays its queue out as a small cell does, and a large one leaves work for its accelerators as `peak` does. The rules in `stake.go` apply only to a version that has *rivals*.
`sim peak --scale 0.1` gives the same report and the same number of turns as before.

The earlier design visited each ready machine, and asked its versions for bids. It is the parent of `1846d516`. The new one pays a heap update for each version on a machine, twice a batch, and plays out more queues.
Matching and admission were 12% of the simulator's CPU on `market`, and are 20%.

## What each rule gains

These figures are from one cell's policy alone, for 30 s, with seed 1. The cell has 6 accelerators, 2 four-slot machines and 44 slow ones, and 36 versions that are well placed. Each pair is the percentages late and refused.
A refusal costs less than it seems, since a real cell passes that query on. Each row changes one thing from the row that it names.

| at 0.93 of the limit | late | refused |
| --- | --- | --- |
| A. the earlier matcher | 1.28 | 1.77 |
| B. one policy for each version | 0.83 | 1.12 |
| B, and the plan counts the rivals' waiting work | 0.20 | 0.74 |
| B, and a version's urgency leaves out its queue's length | 0.99 | 1.14 |
| B, and slow machines keep credit for narrow versions | 1.05 | 1.55 |
| C. B with the rivals' work, and waits for a fuller batch that follow the fixed cost | 0.21 | 0.77 |
| C, and all batches up to 0.4 of the deadline, not 0.5 | 0.31 | 1.27 |
| C, and all batches up to 0.65 | 0.28 | 1.03 |
| **C, and 0.65 on accelerators, but wide versions keep to 0.3 on the others** | 0.06 | 0.29 |

The last row costs a pool of fast types 0.8% at 0.97 of its limit, so the figures that stand are 0.6 and 0.4. Without the refusal of stale queues, two of six cells collapsed to 15 to 20% late.

## An overload

*Crowding* is the work that waits for a version's machines, its rivals' included, as a share of the deadline. A sound cell has about 0.2. At 0.4 the queues are stale, batches are cut to fit the deadlines, and the accelerators lose a third of their rate. That state holds itself up.
This is the share answered in the worst 10 s, when `market` at scale 0.1 surges to 1.67 times its rating within 2 s:

| lists are cut by | answered |
| --- | --- |
| the version's own queue (with a surge over 6 s) | 81.5% |
| the age of its first query, five settings | 90.3 to 97.2% |
| crowding, down to the rating's leaky bucket, and further on a second ramp | 94.0% |
| the same, and accelerators leave no old query to slow machines | 97.5% |
| **crowding, down to three times the version's excess** | 99.82% |
| the same, with all that follows | 99.96% |

The age lags, so it swings. The bucket made up for each deep cut with full answers, just when the cell was trying to drain.

| further rule | without it | with it |
| --- | --- | --- |
| A version over its rating is refused by crowding too | 13 slow machines at 1.15 of their limit had 8.0% late | 1.05%, and 0.39% with the next |
| A plan allows 1.6 times the rivals' work | at 1.00 of the limit, 0.32% late | 0.09% |
| A small version stays over its rating while its load is clearly above it, and then counts all its rivals | at 1.8 times the limit, small versions got full answers, and the second largest lost 21% | 5% |
| After a refusal, a version cuts all that it may for 250 ms | that cell refused 115 queries in 5 s | 54 |
| A narrow version may pass the limit by one burst | 30 models on 42 machines refused 341 through a lost zone | 121 |
| Tenants are lent only time that the machines have spare, and any that may be refused is cut first | the surge with two tenants answered 75.4% | 99.66% |

## Chance is not load

A model with 15 queries a second in a zone measures its load to 25%.

| rule | without it | with it |
| --- | --- | --- |
| A cell reports a version as loaded like its median one, within three standard deviations | `market` sent 0.015 of its bytes across zones | 0.005 |
| A machine that loads lowers its weights, but no version's rating | `many-models` on accelerators alone: worst model 94.4% | 97.3% |
| A version yields only if its excess takes 5% of its machines' time | 97.3% | 99.03% |

## Floods

A version first yielded by going after every rival that was behind. It now competes with a deadline that is later in proportion to its excess, which is less code, and took the surge's dropped queries from 43 to 1.
An independent check found that a model whose batches take half a second never counted as flooding, since 100 ms of memory held none of them. The memory now follows the deadline, which took a quiet model beside such a flood from 65.3% to 98.1%. It has over 99% now that a flood gains no urgency by its queue's length.

## Real processes

`bench many-models --scale 0.1` had only 89.6% in time on a quiet host, and the simulator couldn't show why. At each step of a rollout, a dispatcher encoded the routes for each of 200 clients, and each client decoded them.
Each process now does either once. Two runs then had 99.81% over 80 s while profiled, and 99.94% over 50 s. Their worst models had 98.8% and 99.4%, and only the second kept every promise. That pool is one cell, whose dispatcher takes most of a core.

`bench market --scale 0.1` kept every promise over its first 70 s, with 99.95% for the worst model, on 19 cores. At scale 0.25 it swamps a host of 32, and answers next to nothing.
The dispatchers of `bench peak --scale 0.3` took 1.58, 1.44 and 1.35 cores before this design, and 1.51, 1.45 and 1.42 with it, in alternate runs.

## Wrong guesses

- That narrow versions on accelerators lost to long batches. Fifteen settings of the batch rules changed nothing. Nearly every dropped query belonged to a version that was yielding: among ten rivals, one is always behind.
- That a version which is only just over its rating needs a higher limit of crowding. It gained nothing, and more queries were late.
- That cutting for 30 to 100 queries after a refusal would beat 250 ms. It didn't.

## Invariants, and what they cost

- **A change to a machine's timeline reaches every version that it holds.** That is the heap updates above.
- **A query that runs out of time gets the start that was scored,** if its caller takes that much. It costs one comparison for each dropped entry.
- **A machine's pace is learned against each version's own curve.** A version with a cost of its own has a table of 32 KB for each type.
- **Only the version that moved looks for its cells again.** Routers did that for every version at each change and ten times a second, which was 7% of the simulator's CPU at full scale.

## What is left

Of 50 random schedules on pools of about 100 slow machines, none broke promise 1, 3 or 4, and 13 broke promise 2 for a few seconds. Six of those pass now that copies which stand by count for their model's zones.
In the other seven a window has 97.8 to 99% in time, a model is refused while some of its lists are whole, or the pool is rated too low.
