# A pipeline took its count of products from an answer

**Found by** independent testers. It was a known issue, with three smaller ones.

**How it showed.** A first stage, or a model under top K, gave one score for a list of three. The caller got position 0 as the best, with status 200. A stage's shadow that reads by place was compared on inputs that it would never have got. A canary with a second output never ended under a stage's `score`. A refused query was logged with the length of its history.

**Cause.** Nothing said which inputs are the products, or in which form a stage takes them.

**Fix.** [The pipeline declares both](../what-a-pipeline-declares.md). `score` is refused in a pipeline of ranking queries. A call carries its shadow's own request, or why it has none. That also keeps the caller's order of inputs in a plain model's copies, where those that were left out came last.

**Tests.** `TestAFirstStageThatGivesOneScoreForTheListHasFailed` and `TestAVersionThatDoesNotFitItsPipelineIsNeverCalled` in `pipeline`, `TestAShadowThatCouldNotBeAStageIsComparedWithNothing` in `test/shadow`, `TestABadPipelineIsRefusedWithItsLine`, and `TestAPipelinesRefusedQueryIsLoggedWithTheLengthOfItsList`.
