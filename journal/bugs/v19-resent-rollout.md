# V19: a resent `rollout` was acknowledged, and not applied

- **Found by:** an independent test, on real processes.
- **How it showed:** A bake of an hour stayed at 15 s.
- **Cause:** Three tests each asked whether an edit's values were in force, and one left out the canary and the bake.
- **Fix:** They are deleted. A change's hash is saved beside the names of its settings, and a resent change is confirmed only if that hash is there and nothing that it set has been set since.
- **Tests:** `TestAResentEditIsAppliedUnlessThatVeryEditWasSaved`.
- **What failed, or was guessed wrong:** An ID that the client makes up would have needed a new field, which callers of the documented header don't send.
