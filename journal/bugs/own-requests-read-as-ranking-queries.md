# A model's own request was read as a ranking query

**Found by** an independent tester.

| how it showed | cause | fix |
| --- | --- | --- |
| A model named `ranker` that declares no tensors never got `shopper` and `products`. 10 of 10 answers had other scores than a direct call's | The probe's made-up IDs changed no score, which was taken to show that the model ignores IDs | Without `per_row`, a model that takes the IDs gets them. One that refuses the probe's IDs, but takes two inputs of other names, reads IDs, and gets them |
| A query of one product lost an output, and the other's shape | The model needs a shopper in each row, so every request with one shopper counted as a ranking query | Such a request is the model's own if its shapes aren't a ranking query's, or it would lose an output |
| A model with a scalar `shopper` never joined | Shape `[]` counted as one value for each row | It doesn't. A model that declares `[-1]` and takes just one shopper had the same fault, and now gets one |

**What failed.** The first fix made every request that fits both forms the model's own. An independent tester showed that callers who follow the manual then got `predict` of `[N, 1]` for `scores`, and that under `per_row` each shopper took a call: 332 of 2,000 queries were answered. The same bytes can mean either, so the answer keeps a ranking query's form wherever that loses no value.

**Tests.** `TestARequestThatLooksLikeARankingQueryGetsTheAnswerOfADirectCall`, `TestARankingQueryGetsScoresAndItsIDsReachAModelThatDeclaresNothing`, `TestRankingQueriesShareCallsToAModelThatDeclaresNothing`.

**Still open.** Under `per_row`, a model that declares nothing, and makes nothing of the trial's IDs, still gets only features. `TestKnownIssueUnderPerRowAModelThatDeclaresNothingGetsTheIDs`. So does one that refuses both those IDs and unknown inputs, which looks just like one that takes only features.
