# A probe guessed the order of a model's inputs

**How it showed.** A model that declares no inputs scored the product IDs, or got the shopper and the products swapped: 20 of 20 answers, with status 200.

**Cause.** The worker rebuilt each stock request in an order that a probe had chosen. Noise, a flat region or broadcasting misled it.

**Fix.** [The guess is deleted](../undeclared-inputs.md).

**Tests.** `TestAStockRequestReachesAModelThatDeclaresNoInputsUnchanged`, `TestNothingThatAModelAnswersChangesWhatARankingQuerySendsIt`, `TestARankingQueryThatTheModelRejectsNamesTheFlag`.
