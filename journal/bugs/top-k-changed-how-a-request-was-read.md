# Top K changed how a request was read

**Found by** [the drawn test](../drawing-wrong-answers.md), in its first 30 seeds. It was never released.

**How it showed.** A model took `shopper`, `products` and `features` as they were sent, and went whole. With `top_products` it got them in another order, and was ranked by its workers' `--scores-output`, with status 200.

**Cause.** Top K had begun to need `per_row`. The gateway took that refusal for a sign that the request was a ranking query, and converted it.

**Fix.** A request that some version takes without top K is never converted. A first fix looked only at the first refusal, and missed a shopper's version that lacked an input or had no machine.

**Test.** `TestTopKNeverMakesARankingQueryOfAModelsOwnTensors` in `pipeline`, and the drawn test.
