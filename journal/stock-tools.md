# Stock tools see each model

## The problem

A gateway made `/config` up from the metadata: `max_batch_size` 0, no image format, no parameters. Triton's image client and Ultralytics read exactly those.
`/v2/models/stats` listed only `ranker`, and there was no index. Running Triton's own example clients then showed three more faults, which no document of the protocol states.

## Where a configuration travels

| option | cost | |
| --- | --- | --- |
| In the signature, which cells tell every client of | 1,000 configurations of 2 KB are 2 MB to each client at each change. Machines with other signatures share no query, and `instance_group` differs between a CPU and a GPU machine of one version | not built |
| Pushed to the dispatcher with the holdings | A machine with 100 models sends all again at each load. Each dispatcher keeps all of its cell's | not built |
| Pulled on demand: gateway, dispatcher, worker | Two round trips for the first caller in 2 s, and nothing otherwise | chosen |

One `modelconfig.Fetcher` at each hop merges the callers of a version, repeats the question every 250 ms at another node, and keeps an answer for 2 s. The price is that `/config` is `unavailable` while no machine serves the model.

The worker keeps the server's bytes. A caller that uses the worker's protocol gets every field, of later releases too. Converting between JSON and protobuf needs a schema, so the other protocol gets only what `inference.proto` declares.
A listing of 1,000 models is too much work for an event loop that also reads queries, so listings and configurations are made on other goroutines, one at a time.

## What was tried

The examples of `triton-inference-server/client` ran unchanged with tritonclient 2.46, through a gateway and through the proxy. **The server behind the workers was a stand-in** (`test/stock/server.py`) with eight models, and not Triton.

| example | result | what it needed |
| --- | --- | --- |
| `simple_grpc_` + `infer` (also with gzip), `aio_infer`, `async_infer`, `custom_args`, `keepalive`, `string_infer` | pass | |
| `simple_http_` + `aio_infer`, `async_infer`, `string_infer` | pass | |
| `simple_http_infer_client`, also compressed | passes | It tests how the error for an unknown model begins |
| `grpc_explicit_` + `int`, `int8`, `byte_content` | pass | They send typed contents and read raw ones, and all three failed until we answered so |
| `grpc_image_client`: plain, async with a batch, and on a stream | passes | The configuration. On a stream it gives no IDs, so only the order says which image an answer is for |
| `ensemble_image_client`, both protocols | passes | |
| `image_client` (by REST with a stand-in for `attrdict`), `grpc_client` | **pass once** | Each run uses the same IDs, so a second one within two minutes gets `duplicate ID`. That is promise 1 |
| `simple_*_health_metadata` | pass | They want the server's name to be `triton`, and Triton's words for an unknown model. We first kept `larkspur`, lest a tool try what only Triton has, but the list of extensions says what is served. A cluster whose default model runs on Triton now gives both |
| `simple_grpc_custom_repeat` | not run, and can't work | A query has one response, and a decoupled model gives many |
| `simple_*_model_control` | not run; only the index is served | A caller mustn't unload everyone's model |
| `memory_growth_test` | not run | Its address is fixed |
| shared memory, sequences, `reuse_infer_objects_client` | not run | They need one certain server |
| perf_analyzer | not run; its source was read | Every field that it reads of the configuration and the statistics is there. It needs versions that are numbers, and for an ensemble it asks for the inner models, which a cluster doesn't list |

Typed gRPC requests were a real conflict. KServe's and MLServer's callers read typed answers, and Triton's read raw ones. Sending both would double an answer. So the worker notes in the signature that its server is Triton, and the gateway answers as that server would.

Ordering every answer of a stream would let one slow query make the others late. Only queries without IDs wait, at the cost of two pointers in each job. At first they waited behind any query. An independent check showed that one with a short deadline could then pass two of its own, so nothing waits while the open queries' deadlines differ. Those are the deadlines that were asked for. At first they were taken as the stream's own had shortened them, so a busy stream lost its order after a tenth of its time.
