# Learning a machine's speed, noise and knee

**Problem.** The dispatcher may see only start and finish times. It packs calls up to a deadline and runs small boxes up to
their knee, so an error of a few percent in either makes answers late. A box past its knee runs at half speed, and stays there
while it is busy.

## The balance is computed, not estimated

The credit rule is linear in call times, and workers report those. So the dispatcher keeps its own copy of the balance: it
charges a call's predicted time when it sends it, and corrects that when the result comes. Errors don't add up. It keeps a guard
of a tenth of the credit, which costs no throughput, because credit arrives at the same rate whatever the balance.
Resting by a fixed duty cycle was the other option. It needs no state, but gives up the credit as a buffer for bursts, and
I didn't build it.

A worker carries 16 bytes of these estimates to its next dispatcher. Otherwise every failover would take a whole cell of tired
boxes for rested ones.

## Slow, or throttled?

Both look like calls that suddenly take longer, and they want opposite things: a slow box should keep working, and a throttled
one should stop. Only a rest tells them apart. After two surprises in a row (about 90 ms) the box rests, and is tried again, up to
four times and for ever longer. If a call is then quick it has met a knee; if not, its speed is lowered.

**Wrong guess:** that a rest which cures proves a knee. A random fault schedule slowed some boxes for 850 ms. The slowdown
ended during their rest, they were marked as having a knee at half their share, and the type's strength was still 0.94 after
28 s, which lowered the saved rating. So the first knee was forgiven within seconds.

That was tested on one box, and failed on a pool. With `extra/wrong-knee.yaml` at its rating, 80 boxes met their knee together, took one long rest of
8.6 s, were rated at half, were forgiven, and met it again. The rating swung between 3,155 and 6,010, for a real limit of 5,357.

Now one knee lowers only the credit, which is cheap to be wrong about. A second gives the share almost exactly: the balance is zero at both, so the
duty between them is the rate of refill. The share comes back in [2 to 3 minutes](pack-mechanisms.md), each box at its own pace. With one pace, all met the knee
together again after 150 s.

| in time over 180 s in the simulator, one seed | before | now |
| --- | --- | --- |
| `wrong-knee` at 5,200, 5,600 and 6,000 a second | 94.8, 93.1, 92.1% | 99.6, 98.8, 97.9% |
| peak's types at the rating, small boxes' share 0.72 or 0.6 for a listed 0.8 | 99.3, 97.6% | 99.9, 98.7% |
| credit 60 ms for a listed 200 | 98.1% | 99.9% |
| share 0.45 and credit 400 ms | 97.0% | 96.1% |

Much of what is still missed is the wait for new machines to boot. The last row got worse, and I didn't find why.

| one machine, driven flat out for 2 minutes | duty reached: before | now | its real share | calls throttled |
| --- | --- | --- | --- | --- |
| share 0.6, listed as 0.8 | 0.552 | 0.591 | 0.6 | 2 of 2,031 |
| credit 60 ms, listed as 200 | 0.800 | 0.800 | 0.8 | 0 of 2,750 |
| a knee at 0.7, listed with none | 0.648 | 0.693 | 0.7 | 2 of 2,383 |

The rests assume that credit comes at half the listed rate or more. An unlisted knee at 0.4 was still learned, with 8 of 1,360 calls throttled.
One at 0.3 was taken for a slow machine, both before and with slightly shorter rests than today's.

**Not solved:** a knee that the load never reaches can't be seen. In `extra/wrong-knee.yaml` every answer is in time, and
the rating stays 12% above the real limit. Probing one box to its knee on purpose would find it, at the price of some late
answers, and the rating would still be too high for the first seconds. It isn't built.

## What it is worth

On machines that match their profile, almost nothing: capacity 0.990 without learning against 0.991, since the profile's
spread can simply be allowed for. It pays when machines change. [Past runs](past-runs.md#what-each-technique-is-worth) has the figures.

## A slow spell is not a knee

**Problem.** `profile` took the first half second of slow batches for a knee. On a shared host that is often a neighbour: the LightGBM example failed when a later drive contradicted the first,
and where none did, the catalog got a knee that the machine doesn't have. **Choice.** A knee must come three times after the same work, and a search that meets a contradiction starts again, three times at most.
That still gave one to 5 of 300 simulated hosts without a knee: see [Z3](bugs/z03-spell-taken-for-a-knee.md). The five real knees of the tests are found as before.
Dispatchers still learn a missed knee.

## No cooldown for a noisy machine without a knee

**Problem.** Beside HAProxy, on a shared host, real machines ran at 60% of their speed for a second or so, every few seconds. Each such spell began a test for a knee, whose cooldowns took a quarter of the pool away for 0.6 s just when it was short.
A spell that ended meanwhile counted as a cure, and one machine was held to 23% of its speed for the rest of the run. Rates failed with the machines 75% busy.

| option | outcome |
| --- | --- |
| test only types with a listed knee | Built first, and the pauses ended. But a steady machine's unlisted knee would never be learned |
| remember a failed test, or wait until the slowdown has lasted | Reasoned. Each machine would still pause now and then, and one pause costs a pool of four its 99% |
| **test for an unlisted knee only while the machine's noise is 5% or less** | built. These machines have 7 to 18%, and they were then 93 to 100% busy at the highest rate that held |

A noisy machine is now [tested once a slowdown has lasted](bugs/t11-noisy-knee.md). `profile` looks for a knee, and a listed one is always tested.
