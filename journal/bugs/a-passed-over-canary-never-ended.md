# A canary that a pipeline passed over never ended

**Found by** a new test of pipelines.

**How it showed.** A first stage's canary needed an input that nobody sent. The old version answered its shoppers, and the rollout waited for ever for 20 queries.

**Cause.** A pipeline's query goes to a cell of its shopper's version. That cell had no machine of the old one, so it passed the call on, naming the version. The next cell took it for a caller's choice, and neither counted it as diverted.

**Fix.** The cell that passes such a call on counts it.

**Test.** `TestACanaryThatDoesNotFitItsPipelineIsRolledBackUnseenByCallers` in `test/shadow`.
