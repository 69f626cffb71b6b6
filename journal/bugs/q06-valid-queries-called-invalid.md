# Q6: valid queries got 400 or 404 during an outage

- **Found by:** an independent test, on real processes.
- **How it showed:** `invalid` for a version without machines, a new tenant or a new model, and `not found` from a gateway without a configuration.
- **Cause:** Each place took "I don't know of it" for "it doesn't exist".
- **Fix:** Those are `unavailable` now. A tenant that only the gateway knows gets what is spare. A router turns a verdict that was reached by older routes than its own into `unavailable`. A version that only stands in can't call a query invalid.
- **Tests:** `TestARequestIsResolvedToOneModelOrRefused`, `TestAQueryGoesByWeightAmongTheVersionsThatTakeIt`, `TestAReplyIsJudgedByTheNewestRoutes`, `TestANewTenantIsServedByACellThatIsBehind`.
- **What failed, or was guessed wrong:** The first fix knew only the stand-ins that a dispatcher chose, and 3 queries of 160 were still called invalid by one that the router chose (`TestAVersionThatOnlyStandsInCannotCallAQueryInvalid`). While a weighted version has no machine, a malformed query is `unavailable` too, since that version might take it.
