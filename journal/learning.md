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
one should stop. Only a rest tells them apart. After two surprises in a row (about 90 ms) the box rests for long enough to
recover. If its next call is quick, its sustained share is lowered to what its recent duty implies; if not, its speed.

| the real machine, driven flat out for 2 minutes | duty reached | its real share | calls throttled |
| --- | --- | --- | --- |
| share 0.6, listed as 0.8 | 0.552 | 0.6 | 6 of 1,898 |
| credit 60 ms, listed as 200 | 0.800 | 0.8 | 0 of 2,751 |
| a knee at 0.7, listed with none | 0.648 | 0.7 | 6 of 2,229 |

**Wrong guess:** that a rest which cures proves a knee. A random fault schedule slowed some boxes for 850 ms. The slowdown
ended during their rest, they were marked as having a knee at half their share, and the type's strength was still 0.94 after
28 s, which lowered the saved rating. The first knee is now forgiven within seconds, and each further one 12 times more slowly.

**Not solved:** a knee that the load never reaches can't be seen. In `extra/wrong-knee.yaml` every answer is in time, and
the rating stays 12% above the real limit. Probing one box to its knee on purpose would find it, at the price of some late
answers. It isn't built.

## What it is worth

On machines that match their profile, almost nothing: capacity 0.990 without learning against 0.991, since the profile's
spread can simply be allowed for. It pays when machines change. docs/performance.md has the figures.
