# A model that declares no inputs gets what was sent, or what was declared

## The problem

MLServer and KServe declare no inputs by default. A ranking query keeps only values: a shopper, product IDs and features. So the worker had to make tensors again, and a probe chose their order, their datatypes and whether to send the IDs at all.
It compared the model's answers to six or more arrangements, and even the letters of its error texts. Each of three fixes had added a case to it ([one](bugs/own-requests-read-as-ranking-queries.md), [two](bugs/undeclared-inputs-by-two-paths.md), [three](bugs/undeclared-ranker-lost-its-ids.md)).

Three ordinary models still gave 20 wrong answers of 20, with status 200:

| the model | what the probe concluded |
| --- | --- |
| reads its last input, and adds noise under 0.001 | It differs from itself, so order doesn't matter. The features went first, and it scored the product IDs |
| reads its last input, and gives 0 below a threshold | Every arrangement gives 0, so order doesn't matter. The same |
| unpacks `features, products, shopper`, and broadcasts | It takes the features first. The shopper and the products were swapped |

No number of calls can show how a program reads its arguments, so a fourth fix would have had a fourth counterexample.

## The decision

- A stock request travels as the model's own tensors, under the model's name or under `ranker`.
- The Go client's ranking query has no tensors to keep. It sends what `--ranking-inputs` lists. At first it had a default order, which [gave wrong scores](bugs/a-default-order-of-inputs.md).
- Beside a version whose inputs are declared, a stock ranking query names the version that it was read for, so that [the other can't stand in](bugs/a-stand-in-got-the-other-versions-tensors.md).

## Options

| option | outcome |
| --- | --- |
| `features` first by default, as the manual had it | A model that reads its last input then scores the product IDs. There is one for each row, so nothing looks wrong |
| `shopper` first | Chosen at first. It is the order of every example in the API's page. A model that reads its first input gets one value for N products, so its answer has the wrong length, and the worker refuses ranking queries with the flag's name |
| no default: refuse ranking queries without the flag | Chosen in the end, though it stops every model that reads by name, which is most of them |
| carry the request's order and datatypes inside the ranking query | Each version could then rebuild its own form. It needs a second description of tensors on the wire, and still can't hold IDs of the shape `[1, N]` |
| give callers of `ranker` the model's own outputs | Callers who follow the manual read `scores`, and MLServer's output is `predict`. This was tried in an earlier fix, and undone. The worker renames the output where `ranker` is only an alias. At first the gateway did, and [chose wrongly during a canary](bugs/stock-ranking-queries-read-as-plain-tensors.md) |
| keep a worker out if its model refuses the default trial | A model with one input, whose callers send just that, would never serve without a flag that no caller needs. So its trials fall back to the features alone. No caller's query changes, and `profile` refuses to time that guess |

**A wrong guess on the way.** Sending every such request as the model's own tensors looked complete. But beside a version that declares its inputs, only the undeclared one fits them, so a 5% canary would have got every query. The gateway now reads a request by the signature of its shopper's version.

## What a probe still decides

For a model that declares `shopper` with the shape `[-1]`, it sees whether the model takes one shopper or one in each row. Names, order and values are the declared ones either way, and the shopper is repeated only where the model refuses the caller's form. It also learns the datatype of the scores, and can veto `per_row`.

## Cost

A model that took only `features`, only INT64 IDs, or read its first input needs the flag for the Go client's queries, and for stock callers who send it all three tensors. A model that is itself named `ranker` answers with its own outputs, unless `--scores-output` is given.
