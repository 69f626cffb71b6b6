# A bursty overload with two deadlines cost a small cell its goodput

**Found by.** A sweep of random fixed pools in the simulator. It first showed after a slowdown, but needs none.

**How it showed.** With `gap_cv` 2, deadlines of 100 ms and 1 s, and 1.4 times the rating, four accelerators had 94% of their rating in time. After a slowdown it was 88%.

**Cause.** A lull lifts a small cell's limit on the work that it owes, and bursty arrivals have lulls all through an overload. Short deadlines go first, so the long ones then waited until they were the most urgent, and cut every batch short.

**Fix.** While a cell with such deadlines is refusing, a lull lifts the limit by a third of a deadline at most, or by its own length if that is more.

| the most that a lull gives | of 12 such overloads, broke promise 2 | of 152 others | ratings, over 60 of those |
| --- | --- | --- | --- |
| no bound, as before | 6 | 13 | |
| two thirds of a deadline | 6 | not played | |
| a third | 0 | 4, one of them new | 0.3% lower, and one by 8% |
| **a third, or its own length** | 0 | 6, none of them new | the same on average |

**Test.** `TestABurstyOverloadWithTwoDeadlinesGetsTheRatedGoodput`. Five of the six that are left miss queries within the rating, in runs with an overload, and were not traced. The sixth has 96% of its rating after a slowdown.
