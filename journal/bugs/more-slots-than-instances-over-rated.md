# A server with more slots than instances was over-rated

- **Found by:** a real stand-in with two instances and eight slots, which was rated for 56,000 a second and held 34,000. The simulator couldn't play such a server, and now can.
- **Cause, one:** A type is rated above its catalog only as far as a machine has shown. That was counted for each batch, as its products times the busy slots, and the best size won. A large batch that ran while small ones waited showed several times the limit.
- **Cause, two:** That bound held only for corrections that were made with small batches. But a batch that waits for others takes about as long whatever its size, so the curve looked flat under a heavy load too.
- **Fix:** What is shown is the products of a run of batches, over the time for which the machine worked. Every correction is held to it, unless the batches were large, filled the slots and didn't compete. The bound's slack of 5% is gone.
- **Tests:** `TestAServerWithFewerInstancesThanSlotsHoldsItsRating`.

These are the highest ratings over the limit, in the simulator, as the load rises from 0.15 to 1.3 of the limit and falls again. The machine has two instances, and the profile is right for its slots.

| slots, machines | before | fixed |
| --- | --- | --- |
| 4, 3 | 1.90 | 0.97 |
| 8, 1 | 3.50 | 0.95 |
| 8, 3 | 2.17 | 0.96 |
| 16, 1 | 6.51 | 0.92 |

The first column's batches had 32 times the products, in the same time. A machine that was twice as slow, with eight slots, gave each step's own gain:

| change | highest rating |
| --- | --- |
| runs of batches, and the bound also while slots are idle | 1.39 |
| the bound for every machine with several slots, with no slack | 0.92, but a machine with two true slots that is quicker than listed stayed at 0.82 |
| the bound unless slots are full and don't compete | built. The quicker machine is found again |

**Left:** the flat curve is still learned. It does no harm while a full batch takes under a quarter of the deadline. With 16 slots it takes half, and the rating fell to 0.66 under load, and to 0 once the load had gone.
