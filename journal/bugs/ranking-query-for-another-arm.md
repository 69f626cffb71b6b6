# Arms of two widths made half of good ranking queries invalid

**Found by** an independent tester, with one version that took 2 features and another that took 3.

**Cause.** A version that can't take a query leaves it to one that can, but only queries with the model's own tensors had that rule.

**Fix.** Both kinds go through one function, in the gateway and in the Go client. While a model has several versions, a ranking query costs a look-up of each one's signature.

**Test.** `TestARankingQueryGoesToAVersionThatTakesItsFeatures`.
