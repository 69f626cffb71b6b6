# A stock ranking query got another version's output, or another shopper's scores

**Found by** an independent test on real processes, before any release had it. It came with [sending such a request unchanged](../undeclared-inputs.md) to a model that declares no inputs.

| trigger | what happened |
| --- | --- |
| A canary whose workers have another `--scores-output` | 57 of its 60 answers held the old version's choice of output, with status 200 |
| A canary that declares another name for its output | It got 2 queries of 200, at a weight of 30% |
| `per_row=*`, and queries of one product | They were merged with a shopper in each row. A model that reads the first gave 30 wrong answers of 60 |
| `per_row=*`, and `products` of shape `[1, N]`, or N request bytes beside N products | The features were cut without the products, or the bytes with them. Wrong scores |
| `per_row=features,scores`, or a model whose scores depend on its one shopper | The Go client's queries were split and a stock client's weren't, so those over `max_batch_size` were `invalid` |

**Cause.** As the model's own tensors, the request lost the two things that a ranking query knows: which inputs are for the whole query, and that the worker picks the output. The gateway named one output for all versions.

**Fix.** The gateway asks for `tensor.WorkersScores`, and each worker puts its own output in that place. Such a query is divided by the rules of a ranking query. A request for the model's own outputs keeps its single shopper and its request bytes whole.

| option | why not |
| --- | --- |
| name the output of the shopper's version | A stand-in, or a cluster that has had no rollout, scores with another version |
| ask for no output, and pick one from the answer | A model may give an output only when it is asked for |

**Tests.** `TestEachVersionThatDeclaresNoInputsScoresByItsOwnOutput`, `TestPerRowCutsAndMergesOnlyTheProductsOfAStockRankingQuery`, `TestAStockRankingQueryIsDividedWhereverTheGoClientsIs`.
