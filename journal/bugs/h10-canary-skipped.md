# H10: a canary that was asked for was skipped

- **Found by:** an independent test, on real processes.
- **How it showed:** A smaller canary during a larger one, or a rollout during a rollback, gave a broken version every query at once.
- **Cause:** A canary's weights were worked out from before the rollout, which assumes that the old version has all its machines. Where that didn't hold, the phase was left out.
- **Fix:** The canary is always given, and its weights move from where they are. Each version that gains moves by itself, so a canary that never boots holds no rollback up. A version that had a larger share before is compared at that. The rollout saves the canary that it passed, so the same command again starts no second one.
- **Tests:** `TestACanaryThatIsAskedForIsGiven`, `TestARepeatedRolloutKeepsTheCanaryThatItPassed`.
- **What failed, or was guessed wrong:** Refusing the command would be safe, but "roll back, and ship the fix" is the usual order.
