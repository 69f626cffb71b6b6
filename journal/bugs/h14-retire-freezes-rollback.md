# H14: `retire` froze a rollback

- **Found by:** an independent test, on real processes.
- **How it showed:** The bad version kept every shopper, both pools were paid for, and there was no rollout to roll back.
- **Cause:** Retiring the rollout's own version forgot the rollout, though an earlier version had yet to give its weight back.
- **Fix:** In every round, weights that differ from their goals make a rollback of the version that has too much. That also frees a cluster which was saved in this state.
- **Tests:** `TestARollbackOutlastsTheRetirementOfItsVersion`.
- **What failed, or was guessed wrong:** Nothing.
