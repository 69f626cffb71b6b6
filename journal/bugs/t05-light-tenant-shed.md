# T5, T6: a gateway refused queries for others' load

**Found by** an independent test.

**How it showed.** In a flood, a tenant at a thousandth of its share lost up to 74%. An overload of one model made another's low priorities yield.

**Cause.** Two overlapping shares of refusals were added, reached 1, and left no allowance for anyone. Priorities were kept for a tenant, whatever the model.

**Fix.** The shares combine as 1 - (1 - a)(1 - b), and stay under 1. Priorities are kept for each model.

**Tests.** `TestATenantWithinItsShareIsSparedInTheWorstFlood`, `TestRefusalsOfOneModelMakeNoOtherYield`.
