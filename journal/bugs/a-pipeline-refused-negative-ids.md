# A pipeline called negative IDs invalid

**Found by** an independent tester.

**How it showed.** Both models declare INT64 `shopper` and `products`, and score hashed IDs, of which half are negative. Their pipeline answered 400.

**Cause.** The gateway made a ranking query of any request with those names, and a ranking query has no negative IDs.

**Fix.** A request to real models that is no ranking query goes as their own tensors, as it does without a pipeline.

**Test.** `TestAPipelineTakesTheNegativeIDsThatItsModelsTake` in `pipeline`.

**The first fix gave a wrong answer.** It sent such a request unconverted to stages that read their inputs by place, as a second tester found. Those now refuse it, as they do without a pipeline: `TestANegativeIDReachesNoStageThatReadsByPlace`.
