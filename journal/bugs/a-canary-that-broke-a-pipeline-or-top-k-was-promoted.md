# A canary that broke a pipeline or top K was promoted

**Who found it.** An independent tester, in three forms. Each rollout ended `done`, and every such query then failed.

| how it showed | cause | fix |
| --- | --- | --- |
| Under top K, its scores were `[N, 2]`, or it had two outputs and no `scores` | That was taken for the caller's mistake, after the cell had counted an answer | The sender checks the declared outputs, and passes over such a version as it does one with other inputs |
| It didn't fit a pipeline that had 2% of its model's queries | Those were judged as a share of all its queries | They count as `Misfit`, and one rolls it back |
| Its scores had a datatype that the next stage's `score_input` doesn't take | That counted against no version | It counts as `Unusable` for the version that gave them, and is compared with the others' share |

Counting every answer that top K can't rank was rejected: one caller who names the wrong output, for a shopper of the canary, would roll a sound one back. A mistake now reaches no version.

**What is left.** Outputs whose metadata doesn't show the fault: `TestKnownIssueUndeclaredScoresThatTopKCannotRankAreTheModelsFailure`. The first and third forms are still judged as shares of the model's queries.

**Tests.** `TestTopKPassesOverAVersionThatCannotRank`, `TestAVersionThatIsPassedOverAsUnfitIsReported`, `TestACanaryPassesOnlyIfItsShoppersAreAnswered` and `TestScoresThatTheNextStageCannotTakeCountAgainstTheirVersion`.
