# An idle dispatcher refused a burst as "short of CPU"

**Found by** an independent tester, and by a reader who looked for the causes of CI's failures.

**How it showed.** At a hundredth of the rating, 3 to 12% of a burst of 100 large queries were refused. After a stall of 30 ms, so were 166 of 300 small ones with 20 s to spare.

**Cause.** The gate's cost is time at work ÷ work done. An idle loop still takes turns, while its work fades to 0, so the cost grew without bound. The gate then admitted its least burst, 133 units, whatever the deadline.

**Fix.** The time is divided by at least `leastTurn` units, as it is under a light load. Keeping the last measured cost was the other option. It needs state that outlasts its cause, and a new gate has none to keep.

**Cost.** The first turn of a flood that meets an idle loop is admitted whole, as it already was on a lightly loaded one.

**Test.** `TestAnIdleLoopTakesABurst` in `hostgate`, which admitted 134 of 600 before.
