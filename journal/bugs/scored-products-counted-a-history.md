# `scored_products` was 300 for a query of 20 products

**Found by** an independent tester, with a history of 300 items in a query that went whole.

**Cause.** The size that is guessed for scheduling was reported as a fact, by the gateway and by the Go client.

**Fix.** Both report it only if the outputs bear it out. Otherwise the parameter is left out, and `Result.Scored` is 0. Such a query is never short, so nothing is lost.

**Test.** `TestScoredProductsIsNeverTheLengthOfAHistory`.
