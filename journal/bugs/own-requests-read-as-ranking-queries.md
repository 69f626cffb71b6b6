# A model's own request was read as a ranking query

**Found by** an independent tester.

| how it showed | cause | fix |
| --- | --- | --- |
| A model named `ranker` that declares no tensors never got `shopper` and `products`. 10 of 10 answers had other scores than a direct call's | The probe's made-up IDs changed no score, which was taken to show that the model ignores IDs | The request is the model's own unless the model refuses that form. One that refuses the probe's IDs, but takes two inputs of other names, reads IDs, and gets them |
| A query of one product lost an output, and the other's shape | The model needs a shopper in each row, so every request with one shopper counted as a ranking query | With one product, the shopper is in each row |
| A model with a scalar `shopper` never joined | Shape `[]` counted as one value for each row | It doesn't. A model that declares `[-1]` and takes just one shopper had the same fault, and now gets one |

**Cost.** A request that fits both forms can have only one answer, and it is now the model's. A caller that meant a ranking query, and named no output, gets the model's own name and shape for the scores.
Under `per_row`, a model that declares nothing and ignores the IDs gets a call for each shopper, unless its workers have `--features-input`.

**Tests.** `TestARequestThatLooksLikeARankingQueryGetsTheAnswerOfADirectCall`, `TestAModelNamedRankerAnswersAsItsMetadataSaysUnlessTheRequestIsItsOwn`.

**Left.** A model that declares nothing, refuses unknown inputs, refuses the trial's IDs, and also answers without IDs, looks just like one that takes only features. Declaring its inputs, a `sample_file` or `--trial-product` tells them apart.
