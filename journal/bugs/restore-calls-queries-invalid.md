# Valid queries were called invalid as a restore took effect

**Found by** an independent test, which restored a backup from before a rollout, under load. In three runs of five, 4 to 15 queries got "the cluster serves no such model or version", though they named none.

**Cause.** While several versions run, a client chooses each query's. A dispatcher that had just lost that version from its list blamed the query.

**Fix.** The router remembers that the choice was its own, and makes that error `unavailable`, which may be sent again. The dispatcher can't choose another version, since the frame has only a hash of the model and the version.

**Test.** `TestAVersionThatTheRouterChoseNeverMakesAQueryInvalid`.
