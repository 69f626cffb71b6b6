# A model's own tensors

**Problem.** A query was a shopper, product IDs and one matrix of features, with one score for each product. A worker in front of a DLRM-shaped model
(dense features, sparse IDs, a vector for the shopper, two outputs) stopped at start-up. Any fix had to leave the dispatcher's path for ranking queries as quick as it was.

## What crosses the cluster

| option | outcome |
| --- | --- |
| the request as it came, decoded by each dispatcher that splits it | Reasoned, not built. It puts a protocol and every datatype on the dispatcher's one goroutine |
| opaque rows, each with its slice of every tensor | Reasoned, not built. A split is free, but the gateway and the worker each transpose every query, with a copy for each tensor in each row |
| **opaque columns: a label and bytes for each tensor** | built: `wire/columns.go`. Each hop copies a tensor in one piece, and only a split allocates |

An answer's size isn't known ahead, because of BYTES and free dimensions. So the dispatcher only appends each part's result with its range of rows, and the gateway or the Go client joins them.
A hedge's ranges may overlap, and the join takes each row once. Ranking queries keep their own rows, and meet the other kind in the worker's `codec`.

All the work on the tensors of one query, with 13 FP32 and 26 INT64 values a product, takes 9 µs for 15 products and 31 µs for 250, which are 65 KB (`go test ./internal/serve/oip/codec -bench Query`, on a busy host).
Most of it is on the worker, where the example's model takes 500 µs for its smallest call.

The first version found each part's share of a result through one function for both kinds, and summed a batch's bytes in a loop of its own. That function and a `Slice` that wasn't inlined were 0.2% of a profile of `sim peak`.
The tests now sit inside the loops that were there.

## Which tensors have rows

At first the metadata decided: a first dimension of -1 had rows. That gave wrong answers in silence to a history of shape `[-1]` that happened to be as long as the list of products, to an output that ranks the
products, and to any model that scores them against each other. Now a query goes whole unless the use of each tensor is declared or established.

| option | outcome |
| --- | --- |
| only declarations, by the operator or by Triton's `max_batch_size` | Reasoned. Safe, but a user who changes only the address gets no merging, and no query over the server's limit |
| compare one merged call with its parts | Reasoned. A history of zeros has the same mean at any length, so it passes |
| send inputs of unequal lengths, and see which the model refuses | Reasoned. It crashes careless servers, and a history and its mask look like rows |
| learn from traffic | One client's shapes would change another's answers |
| **change half of an input's rows, and require that exactly those rows of an output follow** | built: `codec/probe.go`. No effect counts as no evidence. It costs 4 calls and 2 for each input, once for each stay in the pool |

Calls of one size are compared bit for bit, so even a faint history shows. Calls of different sizes may differ by 0.01%, for the kernels' rounding. That was first a share of the largest output, until the property test hid a dependence on place behind one huge value. A round that finds a dependence is repeated,
so that a model's own randomness isn't taken for one. The price is that the DLRM example's `category`, whose names no probe can guess, needs `per_row` or a `sample_file`.
Ranking queries can't go whole, since their rows carry no mark of a query's bounds. Where the scores plainly depend on other rows, they are refused.

### Broadcast inputs

An input may be declared `[-1, D]` and sent as `[1, D]`, for the model to broadcast.
Repeating that row lets queries merge. But a model that reads `user[0]` then scores every query for the first shopper, and nothing fails.

Milliseconds for a batch of 1,000 products on `examples/dlrm`, by `profile` with a `sample_file`, in three alternating runs:

| products a query | a request for each query | `repeat=user` |
| --- | --- | --- |
| 15 | 21.0, 22.6, 25.8 | 2.7, 2.5, 3.9 |
| 250 | 2.0, 2.9, 3.5 | 2.0, 2.9, 3.2 |

| option | outcome |
| --- | --- |
| always repeat | 8 times as quick for small queries, and silently wrong for some models |
| repeat once a few batches have given equal answers both ways | Reasoned, not built. Equal answers prove little, as when outputs saturate, and some libraries' last bits differ with the batch's size anyway |
| **send it untouched, unless the operator sets `repeat`** | built. The gain of 8 times costs one word in the model's URL |

A query of one product hides the difference, since its one row may be either. The first design merged such queries until the worker had seen the input broadcast. An independent check gave the property test a model that reads only the first row, and it got another shopper's scores.
So nothing is learnt from traffic now. Such a query is merged on the inputs that the probe has shown to have rows, and `repeat` is ignored for an input that it has shown not to.
The same check found that ranking queries ignored `per_query`.

The same table showed that a profile of one large query would rate such a model up to 10 times too high. So `profile` times batches of queries of the usual size, and keeps them from sharing a request.

## Outputs for the whole query

The first plan was to split such a query anyway, and to check that the parts agree. A count of rows agrees in two equal halves, and is wrong. Telling every policy not to split would have changed the baselines too.
So the query's columns are all marked whole. The first part of a split then carries all of it, and the other parts are empty. The answer is always that of one call. The price is a wrong estimate of those batches' times.

## Also found

- Five queries of 16 MiB with one row each fit a batch, and not a frame, so they would have cost a worker its connection. Such a batch is now sent in halves.
- The limits on a request counted each BYTES element as a field, and each brace in a string as an object, so 10,000 strings were refused.
- ONNX Runtime 1.24 on this host gives the example's rows the same bits in batches of every size tried, from 1 to 3,000.
