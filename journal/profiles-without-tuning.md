# Profiles without tuning

## The problem

Trials with real models found `profile` wrong in both directions.

| fault | effect |
| --- | --- |
| It stopped at 1,000 products and one slot | A fast stand-in was rated 1,570 a second, and held 28,000 with other flags |
| A batch held one query | A model with a history was rated 1,021, and held about 400 |
| It timed a lone call's round trip, after a rest | One product took 1.4 to 2.6 ms, against 0.5 ms directly |
| It repeated its inputs | A response cache made 50 ms look like 3 ms |

## What a batch's time is

The old way started one call in each slot at once. With four slots on one instance, those take 1, 2, 3 and 4 units. Their mean of 2.5 claims 1.6 times the true rate, so it can't compare numbers of slots.

Now calls run back to back, with the next always waiting at the worker. Each is charged from when its slot came free, and the first and last are dropped. So slots ÷ the mean is the true rate, and the hops are left to the planner, which already counts them.

Warming up before every run doubled a round's length, and hid slow spells of a second: a spread of 0.16 came out as 0.107. Now a machine with one slot warms up only for batches under 3 ms, or under twice its quickest.

## The slots

| rule tried | result |
| --- | --- |
| Double while that gains 15%, then bisect | Nine instances got 8 or 9 slots by chance, so two profiles differed by 12% |
| Also try the last count × its gain | Right in simulation. But real servers on one core got two slots, which hide the worker's time and nearly double each batch's |
| Ask 50% of a doubling, unless the machine is quick | A tree model on one core still got 2 and 3 slots on a busy host, where a lone call waits longest to be woken |
| Judge by the quickest of five runs, not the median | Chosen. All six profiles of three such servers had one slot |

Rehearsing each count with the planner would be more exact, but `profile` doesn't know the workload.

Of 1,500 random simulated servers, each had a limit from 0.8 to 1.08 of the truth, and two profiles within 10%. With the median, 4 of 3,000 had differed by up to 15%.
On a busy host two real profiles' ratings differed by 2%, 11%, 36% and fivefold. Only the last drew the warning that the runs disagree, which looks within one profile. See [a-real-accelerator](a-real-accelerator.md).

## The largest batch

Sizes double until two in a row gain under 5%. The first version kept one size past the last gain, and timed ten sizes evenly up to it. With four slots the guide's profile then took about two minutes, mostly on batches of over 25 ms. Those sizes are now sparser, and the rounds end after 30 s.

## A query's time

One option was to time the curve with usual queries, and subtract their cost. Where queries are most of the time, that leaves mostly noise. So the curve is timed with one query, and one more batch has the same products in many. The two run next to each other in every round, and their difference counts if it is over three standard errors.
A GPU's cost for each query probably falls with their number. The straight line is then right only near the batch that was timed.

## New values that are safe

The old IDs were random up to 2^20, which can crash a model with a smaller table. The rule now is to send only what the worker's probe sends too, or what the operator has given.
The cost: without a sample or `--ids`, an embedding lookup always hits the CPU's cache, so such a model may look faster than it is. `profile` says so. That effect was not measured.
