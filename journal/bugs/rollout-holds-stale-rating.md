# A rollout held a rating from long before

- **Found by:** an independent test of the fixes to rollouts, on real processes. The last release has it too.
- **How it showed:** A rollout that was begun while machines booted stopped at 10%. Its next step took the rating from 2,137 to 305 for a boot, on a demand of 2,000.
- **Cause:** The rating to hold was noted once, when the model was under its demand, and never rose.
- **Fix:** Under a demand, the weights also hold the latest saved rating.
- **Tests:** `TestARolloutHoldsTheRatingThatItHasReachedSinceItBegan`.
