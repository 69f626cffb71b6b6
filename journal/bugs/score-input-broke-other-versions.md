# `score_input` went to versions that don't declare it

**Found by** an independent tester.

**How it showed.** One file named a new version and the `score_input` that it needs. Every query was `invalid` until that version had a weight. Then a canary of 5% answered all shoppers, and after a rollback every query was `invalid` for good.

**Cause.** The previous stage's scores were added to a call without the look-up that the callers' inputs get.

**Fix.** One function says whether a version takes an input. A call that leaves the scores out is marked as any other that lacks an input, so no version that needs them stands in.

**Test.** `TestAVersionThatDeclaresNoScoreInputIsNotGivenOne` in `pipeline`.
