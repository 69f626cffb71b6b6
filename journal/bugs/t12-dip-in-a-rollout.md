# T12: the rating dipped under a fixed demand in a rollout

- **Found by:** the project's own benchmarks, and then in 2 of 4 seeds of `sim scenarios/extra/quick-rollout.yaml --scale 0.05`.
- **How it showed:** The rating fell by up to 4% when a growing version got its second cell.
- **Cause:** Two small cells absorb bursts less well than one large one, and a weight leaves its version nothing to spare.
- **Fix:** A version that has only just outgrown its cells keeps them, and its earlier rating, until more machines have made up for the loss. One that grows by a tenth at once gets its cells at once.
- **Tests:** `TestAGrowingVersionIsNeverRatedLowerForHavingMoreCells`. Six seeds of that scenario then stayed at the demand, but for 0.03% when a type measured slow.
- **What failed, or was guessed wrong:** A margin on each weight would only hide it, and stall tight budgets.

## A second dip

- **Found by:** a `bench` on a busy host.
- **How it showed:** The old version shrank just after the measured jitter had risen, and a provisional rating was 2% short.
- **Cause:** Machines were released for the planned delay, which follows the rated one 6 s later. That plan couldn't vouch for the smaller pool's rating.
- **Fix:** In a rollout, a version's pool is planned for the rated delay too.
- **Test:** `TestAProvisionalRatingHoldsAFixedDemandInARollout`.
