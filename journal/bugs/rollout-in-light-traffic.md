# A rollout in light traffic released machines that the declared workload needs

- **Found by:** random faults on varied traffic, in the simulator.
- **How it showed:** Under a fixed demand, the traffic turned lighter during a rollout. The first wave then took all the weight, and the old version's machines went, leaving a third of the declared workload's demand.
- **Cause:** Weights moved by the ratings for the measured mix. The old version is rented for its weight, so it had no reason to keep its machines.
- **Fix:** A weight also waits for the version's rating in the declared workload, which the planner works out with its moves.
- **Test:** `TestARolloutInLightTrafficKeepsTheMachinesOfTheDeclaredWorkload`.
- **What failed, or was guessed wrong:** Asking only when the planner has a second workload. Lighter traffic isn't planned for at all, so there was none. Scaling the measured rating by the two limits was dropped on paper: it can come out just under the demand, and hold the last step for ever.
