# A stage's version that couldn't rank passed its canary

**Found by** an independent tester.

**How it showed.** A new version gave `scores` as [N, 2], or one score too few. Its rollout ended as `done`, and then every query of the pipeline was `invalid`, with no fallback.

**Cause.** The pipeline called any answer that it couldn't use the query's fault. The cell had already counted the call as answered in time, so the canary heard only good news.

**Fix.** The operator chooses what ranks a pipeline's products, so such an answer is a `model error`, and the fallback answers. The dispatcher reports it as the version's `unusable`, which a canary counts as failed. A plain model's top K is still `invalid`, since there the caller chose the output.

**Tests.** `TestScoresThatCannotRankAreTheModelsFailure` in `pipeline`, and the case "can't rank" in the controller's `canary_test.go`.

A second tester found the same with a first stage that goes whole and gives one score too few. Its count was taken for the list's length, and the next stage called the query `invalid`. A first fix waited for the next stage to trip on it, and a third tester got wrong products from a pipeline of one stage. The count must now be that of an input which the stage was given: `TestAFirstStageThatLacksAScoreHasFailed`.
So is a last stage's other output that lacks a row: `TestALastStageWhoseOtherOutputLacksARowHasFailed`.

That check then failed sound stages whose list has a fixed length, runs along a later dimension or is flattened. It now takes any count that some input could be for. What that lets through is a known issue.

On a crowded host such a canary still passed once. By reading, the count of unusable answers could roll it back, but didn't keep it from passing before there were 20. It now does: `TestAnswersThatCannotRankAreNoGoodNewsOfACanary` in `rollout`.
