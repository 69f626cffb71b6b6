# Inside a worker

The exact rules behind [real models](../../docs/real-models.md), [profiling](../../docs/profiling.md) and [model failures](../../docs/model-failures.md), as they stood at `b226347a`.

## How profile searches

Every batch goes through a real worker, which always has the next batch waiting. A batch's time is how long it holds its slot, the worker's share included.

| key | how | to override it |
| --- | --- | --- |
| the `curve`'s last point | Batches double while that scores 5% more products a second, from 1,000 products and 8 ms up to 128,000 or 100 ms. A slow model stops sooner, once a batch takes 250 ms and gains nothing | `--largest` |
| `slots` | Calls side by side double, up to 64, while that scores 50% more, or 15% on a machine that scores 1,000 products in 4 ms. It then takes the fewest that give 96% of that rate. It tries queries of 64 products | `--slots`, `--query-size` |
| `curve` | The mean time of about 16 sizes, with every slot busy, in 20 rounds. After 30 s, 8 rounds will do. Small batches are timed after a warm-up | `--repeats` |
| `query_time` | What a batch of many small queries takes beyond one query of as many products, for each query. It is left out if it adds under 3%, or chance explains it | |
| `row_bytes`, `request_bytes` | The bytes each way, which `plan` counts against the dispatchers | |
| `noise_cv`, `speed_spread` | The spread of the batches' times, and how far the machine's speed drifts between rounds | |
| `burst`, the knee | It drives the server flat out for 20 s, and looks for batches that turn over 20% slower after the same work each time | `--soak`; 0 skips it |

Except in the search for a knee, the server rests for three quarters of the time (`--duty 0.25`). A knee below that spoils the curve, and one that takes longer than `--soak` to reach is missed.

Where queries go whole, it times one query of each size, writes no `query_time`, and marks the type as `whole`.

| input | without a `sample_file` | with one |
| --- | --- | --- |
| FP32 and FP64 | random, from 0 to 1 | the sample's, changed by under 0.05%. A whole number still rounds to itself |
| FP16 and BF16 | random, from 0 to 1 | the sample's |
| product IDs, and integers under `per_row` | 0 or 1, at random | the sample's |
| other integers, strings and request bytes | zeros, and 1 for a ranking query's shopper | the sample's |

| it says | what to do |
| --- | --- |
| the runs disagree | Its earlier and later rounds differ by over 10%, or its speed drifts by over 15%. The rating will be low, and another profile may give another. Stop whatever else uses the host, and profile again |
| the server has a cache | Nothing. The model has no floating-point input, so batches of under 24 products could repeat. The curve starts at 24 |

## Merging and splitting

| the tensor | is |
| --- | --- |
| has a first dimension of -1, and is named in `per_row` or `repeat` | merged and split by row. An input of one row, which the model broadcasts, is for the whole query. A query in which two such inputs differ in length goes whole |
| is an input with a first dimension of -1 that no setting names | of unknown use. A query that has it goes whole |
| is any other | for the whole query. A query that asks for such an output goes whole |

A tensor for the whole query is sent with each part of that query. Two queries share a call only if such tensors and their parameters are equal, and their other tensors have the same order, types and widths. One that names no output shares none with one that names an output which the model gives only on request.
Where the server declares no outputs, a query that names none needs `*` in `per_row`. That covers [only some inputs](../what-a-wildcard-covers.md).

Machines are rated for the share of their queries that have lately shared no call, and past a half, as if each went whole. That holds from the start for a model that takes one shopper in a call, or rows of any length. Shared machines are rated only by those two signs.
A query with over 256 KiB for the whole query is split only if one machine would take over half of its deadline, and never if its parts would repeat over 64 MiB.

A query that goes whole counts as having as many products as its longest first dimension, from 1 to 10,000, and is timed by that. Name a long history in `per_query`, which leaves it out.

| setting | use it for |
| --- | --- |
| `sample_file=PATH` | the JSON body of a usual request, best with several rows that differ. The probe, trial batches and `profile` use it. Without one, `profile` makes values up, and trial batches use random FP32 and FP64 values from 0 to 1, `"0"` for strings, zeros for the rest, and 1 for each free dimension. They leave out optional inputs, but for the first if all are optional |

## Ranking queries

Skip this section if your callers send the model's own tensors. For a ranking query, the worker makes the model's inputs.
A model takes such queries if every one of its inputs is in this table, and it has an output for the scores. They are merged and split only if `per_row` names all of those tensors.

The catalog's `features` must equal F. A `shopper` of shape `[1]`, or one that `per_query` names, gets a request for each shopper.
A model whose IDs have any other shape, such as a scalar or a list for each shopper, takes only its own tensors. So does one whose output turns out not to hold one score for each product.

A query's request bytes are one *entry* of that input: a BYTES element, or a row of UINT8. A query without any has an empty entry, or zeros if the row's length is fixed, and so does a trial batch unless there is a `sample_file`.
Rows of UINT8 share a call only if they are equally long. A call's entries may take 64 MiB.

- If the input's first dimension is -1, each row has a copy of its query's entry. Beside an integer input `request_index` of shape `[N]`, each query has one entry, and `request_index` has the number of each row's.
- If the input is one entry, or `per_query` names it, queries with other bytes get calls of their own. A model that declares no inputs gets any bytes so, as one BYTES element.
- A model without that input doesn't get the bytes.

If the model is itself named `ranker`, a request that fits the inputs that it declares is its own, and gets its outputs in their own shapes. Its metadata then says so.
Such a request is still a ranking query in these cases:

- The model needs the shopper in every row. A request with one product is that model's own if its IDs have the shape `[1, 1]`, or the model has `scores` and another output.
- It asks for the output `scores`, and the model has none of that name.

Nothing is rounded between the client and the model, and scores reach the client in the model's own type. FP32 is widened for an FP64 input, and a model that declares no inputs gets what was sent. A feature or an ID that the input's type can't hold exactly makes the query `invalid`.

## A model that declares no inputs

MLServer and KServe declare no inputs unless the model's author did. Such a model may read its inputs by name or by place, so the worker never guesses:

| the caller | the model gets |
| --- | --- |
| a stock client, or the Go client with `Inputs` | the request unchanged: the same tensors, in the same order |
| the Go client, with a ranking query | those that `--ranking-inputs` lists of `shopper` (UINT64, `[1]`), `products` (UINT64, `[N]`) and `features` (as sent, `[N, F]`), and then `request_bytes` if the query has any |

Give `--ranking-inputs` to its workers and to `profile`. Without it, a ranking query gets a `model error` that names the flag.
Where you can't give a worker flags, as on the simulated cloud and in `bench`, put the same list in the URL: `?ranking_inputs=features`. A shared or rented machine ignores the flag for a model that declares its inputs.

| flags | the model gets |
| --- | --- |
| `--ranking-inputs features` | only `features`. Different shoppers can then share a call |
| `--ranking-inputs features,products:INT64,shopper:INT64` | those, in that order and with those datatypes |
| `--ranking-inputs shopper,products --shopper-input user` | `user` and `products` |
| `--features-input x` | only `x`. Beside a flag for an ID, the order must be listed too |

With any flag for the inputs, a stock request for `ranker` that has a ranking query's tensors is converted in the same way.

A request under the model's own name gets the model's own outputs. One in the form of a ranking query gets `scores`, of shape `[N]`, if `ranker` is only the default model's second name, or if `--scores-output` names an output that the model doesn't declare. Each version takes them from its own output.

Under `per_row`, the single `shopper` and the `request_bytes` of a ranking query are never merged or cut, and a query whose `products` have the shape `[1, N]` goes whole.

Without a `sample_file`, the worker's own trial batches are ranking queries. If the model fails on those, they hold only `features`. That changes no caller's query, and `profile` then stops and asks for the flag or the file.

## Versions

**An answer names a version only if the server, a load by name or you gave it.** Otherwise it says `(unknown)`, a name that no rollout can take. The first row that applies counts:

| who gives it | how |
| --- | --- |
| the server | `model_version` in its answers; the end of a URL such as `/v2/models/ranker/versions/3`; or the only entry under `versions` in its metadata, which the worker then reads again after every batch. With several entries it stays out of the pool, until the URL names one |
| a load by name | `{version}` is in the type's `start` command or `model_url`, in the path of `--catalog`, or in a Pod's template. It is filled with the version that the machine was rented for, or `--runs`, or else `--model-version`, or else the catalog's `version` |
| you | `--model-version` on that worker, or `--runs` on a machine of your own. On a rented machine the flag counts only if it is the version that was ordered |
| nobody | The answer says `(unknown)`, and the worker's log says why. The cluster lists the worker under the version that was ordered, or the catalog's if that describes its model, or else `1`. If the settings list another, give it `--model-version` |

A request that names a version is refused if its answer would say `(unknown)`.

The cluster takes your word: it doesn't compare two machines that you gave one name. Restart a worker with a new `--model-version` whenever you change its weights, or better, have the server name its version.

These cases also give `(unknown)`, where the server names no version:

| case | until |
| --- | --- |
| You named the version, and the model's answer to a fixed request has since changed. The worker makes that request for up to 2% of its time, and otherwise at most every 3 s. A model that reads live data may look changed too | the worker restarts |
| A command prints the URL of a server on another host that is ready already | the worker restarts |
| Another version's command may have opened the server's port | that command ends |

A machine whose server has another configuration than the version's first machines had also answers as `(unknown)`, even if the server names the version.

**`per_row` needs a named version.** Nothing else shows that two machines have the same weights, so without one each query keeps to one machine, and is a batch of its own.
If the server names none, you vouch that the weights are equal by giving `--model-version`, to `profile` too, or by a load by name. A `start` command or a rental without `{version}` vouches for nothing. The worker checks that against the answer to a fixed request, after each batch that holds part of a query.
Only machines with equal answers share a query. If the answers ignore an input's IDs, queries aren't merged until you give a `sample_file` with real ones. A server that comes back with another answer in every row stays out until you restart its worker.

**To change the version,** use `larkspur rollout`. In a cluster that has never had a rollout, you may instead change the servers one at a time. Each worker then joins again as the new version, and the versions share the load by their capacity. Use a rollout if the inputs of only one of the two are declared, by the model or by flags. Without one, each version gets half of the stock ranking queries.

## Simulated and rented machines

| to ask for them | notes |
| --- | --- |
| give `--simulate` to a worker: your own, or one in an EC2 image. The Helm chart has the value `simulate` | A worker follows the variable only if it has no `--model`, and its catalog isn't a real model's |

- Give every type one. A type without it isn't rented for a real model. On EC2 its worker ends with an error, unless it has `--simulate`.
- The command's first line of output is the model's URL. It may come before the server is ready. For a server that prints none, give the type a `model_url`. A machine whose server names another model or version never counts as up. Nor, if the command has `{version}`, does one whose server names none, and was listening on this host before the command ran, or has the URL of another version's command on this host.
- It runs without a shell, in the worker's folder and environment, and its whole process group is killed when it or the worker ends. A process that leaves the group, as a daemon does, is not. Machines that share a host need a port each.

- On the simulated cloud the tensors must have their default names. `sim` ignores `start`.

## When the catalog is wrong

A running cluster measures its batches, and corrects the profile that it plans, rates and forms batches by. The catalog stays as you wrote it, and so do exports.

| the machines | the cluster | after about |
| --- | --- | --- |
| turn slower at every size | lowers the type's *speed*, and replaces machines that stay slow | 3 s |
| are off by more at some sizes than at others, or spend time on each query | plans by their *measured times*: a curve and a `query_time` of its own | 1 to 8 s of batches of those sizes |
| are quicker at every size by a fifth, or have been that much slower from the start and are at least half busy | does the same | 10 s |
| are slower with all their slots busy than with one | rates them as if all were busy | 1 to 8 s of such batches |

`larkspur status` prints a type's measured times, in a form that you can paste into the catalog. `SPEED` in `larkspur workers` is then a multiple of those.

- **A light load says nothing of large batches.** They keep the catalog's times, or those that an earlier load has shown. So a catalog that is too hopeful about them, or lacks a `query_time`, can be over-rated until the load first rises.
- **A server that is mostly idle is often slow for that alone,** so its measured times get only their shape from it, and the rest stays in its speed. At a `SPEED` of 0.5, double them before you paste them. Its rating counts both.
- **A type is rated above its catalog only as far as a machine has shown.** One that is quicker than listed is found so as its load grows.
- Measured times are saved, and outlast a restart. They are dropped when you give the type a new catalog, when it has had no machines for 2 minutes or more, and when they keep it from every batch while its queries are missed.
- Real models that share machines aren't corrected this way. Their workers measure each version's cost.

## When the model fails

**No query is judged on one machine's word.** A query that a model server fails on is tried again by itself, on another machine with the same model and version names, in any cell.
With no other in reach, the same machine tries again. Its second failure counts only if every running dispatcher is in reach, and none has had another machine of the version for a minute. Otherwise the query waits for one until its deadline.
The queries that shared its batch get no error for it.

| outcome | when |
| --- | --- |
| `model error` | The model says so, and that can't be confirmed. Or its second failure is of any other kind: another status, a closed connection, or an unusable answer, such as one with no outputs or of over 64 MB |

| case | result |
| --- | --- |
| The model has no FP32 or FP64 input, or rejects the changed values | Its rejections are always `model error` |
| The cell that judges the query has yet to score one of that version | `model error`, since it has no rows for a control |
| Fewer than three machines can be asked, and another was seen in the last minute, or a dispatcher is out of reach | `model error` |
| The machines fail their controls | The query goes to further machines, up to five in each of three cells, as far as its deadline allows. If none scores it, `model error` |
| Another machine has scored a query that this one rejected | For a minute this one's word counts only once every machine has been asked |
| The query doesn't fit the model's declared inputs, such as an ID that is too large for INT32 | `invalid` with no control, since no server was called |

A query that still has half of its time after two rejections goes to up to five machines even so, which shows up three that reject the same few good queries. Each cell does that for one query of a version a second, or four at once.

A worker calls its server once for each batch. If the call fails, the worker makes a *trial batch*, to learn whether the server is still well.
A trial batch holds copies of one product that the model is known to accept: shopper 1, product 1 and features of 0, unless `--trial-shopper`, `--trial-product` or `--trial-features` say otherwise.
A model that takes no ranking queries, or has a `sample_file`, gets its sample instead.

| what failed on a server that is well | what happens next |
| --- | --- |
| a batch of several queries | It is split into four batches, and so on, until the bad query is alone |
| a part of one query | The query is sent whole, since the model may take it so. Unless the status blamed the request, the part is first tried on another machine |
| one whole query | It has its second try, for which a server with several slots runs nothing else. Other batches wait for that for up to a third of their time. After that the query waits for the server to be idle |

**A server is judged by real queries.** The worker keeps the rows of up to four queries that its server has scored. If the server fails its trial batch and scores any of those, it is well, and the log warns of the trial.
A worker that leaves the pool comes back on those rows too, if its server names the same version. Mend the trial even so, because no new worker can join with it.

After a status of 500 or more, the worker also makes calls that a response cache can't have. It changes their floats, as for a control, or their number of rows if the model takes no floats.

A batch is given up after 2 s plus ten times its time in the profile, or at its queries' last deadline if that is later.

**One sender's bad queries cost the others little.** The time that failed batches take counts towards their sender's share, and a sender whose queries often fail gets batches of its own.

| when | what happens |
| --- | --- |
| A worker starts, or is out of the pool | Twice a second, on new connections, it makes a probe, and trial batches of the smallest and the largest size on every slot. It joins once all succeed in time, so a cold server is warmed first |
| The server has scored nothing for 3 s, and has no batch that is within its deadline or its profile's time | The worker makes a trial batch. A shared machine that has had a query in the last minute makes none for a version that takes over 20 ms |
| The server isn't ready, or fails a trial batch and the queries that the worker has kept | The worker leaves the pool, so the rating falls and `larkspur workers` shows it gone. Its log gives the cause |
| The server says 400, 413 or 422 to a trial batch, and has failed no query | It stays in the pool until a real query shows otherwise |
| The server passes its trials, but in four of its last eight batches it has failed a query that another machine then scored | The dispatcher ejects it |
| The server fails a query too late for a second try | It gets a copy of a query that another machine has just scored, at most once a second. If it fails that too, it is ejected |

A machine that is ejected for either of those comes back once it scores such a copy, or its trial batch if there is no query to copy for 5 s.

Some faults last for the life of a process. After a CUDA assert, Triton fails every call, and still says that it is live and ready. Any status counts as a failure here, and so does a closed connection or silence.

| the machine | what its worker does |
| --- | --- |
| has one model, and a `start` command | It restarts the server once that has failed its trials for 2 s. The wait doubles with each restart, up to 5 minutes |
| is shared, with a `start` command | It tries each of its versions when one fails. If for 2 s none scores, or none loads again, it restarts the server. If the new process loads none either, the machine stays out of the pool for 30 s, so a rented one is replaced. A version with a process of its own is restarted alone |
| has no `start` command | It stays out of the pool until the server scores again, so a rented machine is replaced. Restart your own server. A shared machine that held only one model comes back after 30 s, since the fault may be that model's |

When a server exits, or fails a batch and is then found unwell, or its worker is lost, the queries that it had become *suspects*. The dispatcher tries each suspect again alone, in another cell if need be, and never on the pool's last server.
If a second server goes down under one of them, that query ends as a `model error`, and the others are cleared. It ends as `deadline exceeded` if it shared that batch, or if only the worker is known to have gone.

Every dispatcher remembers such a query's content, for every version of its model. After two crashes, the same content is refused for a minute, which doubles each time that it is tried and crashes another.
So is a query on which a server closes its connection in both tries, as one does that a supervisor restarts at once.
A content that was scored just before is refused for only 8 s at first, since a popular one is on every server that a fault takes.
A server that says 503 to a query and then to the worker's own calls counts as down, since a proxy says that for one that has crashed. So to stop one of only two servers with no loss, stop its worker first, or have it say that it isn't ready for a second before it turns calls away.

**A query that is split never runs on all of the pool's servers at once.** The part that would go to the last one runs after another part. So one query has the speed of all the servers but one, unless another cell has machines.

## Parameters

| parameter | what happens to it |
| --- | --- |
| `classification`, on an output | It is passed on, and the query goes whole, since Triton may rank across rows. On the `scores` of a pipeline or a ranking query, by REST or gRPC, the cluster takes it for top K. 0 is left out |

Only the 2 to 8 commonest sets of parameters are merged, and a query with a rarer set is a batch of its own. While most queries are, the pool is rated for a call each. Otherwise the rating counts one call for a batch, so leave room for each further set.

A query's parameters may take 64 KiB together. Each counts for its name, its value as text, and 9 bytes more.

The named ones must never depend on the rows, as a model's build number doesn't. `*` names all. The cluster's own `config_version`, `dispatcher` and `scored_by` take the place of any with those names, and so does `scored_products` for a caller that takes short answers. An answer from a pipeline or with top K also has `stages`, `shrunk` and `fallback`.

## Model servers

The limit is the smaller `max_batch_size` of the URL and the model's configuration, which the worker reads if the server lists the `model_configuration` extension.
A fixed first dimension, such as `[32, 16]`, is a limit too. The last call is then padded with copies of a row, whose outputs are dropped.

| server | its habit | what the worker does, or you do |
| --- | --- | --- |
| Triton | It states `max_batch_size` in the model's configuration, which an administrator can restrict | If the configuration is refused, put the limit in the URL, and use REST. By gRPC the refusal looks like an outage, and the worker doesn't start |
| | Each answer on a stream has `triton_final_response`, and the header `triton_grpc_error: true` ends a stream at its first error | So do a gateway's streams, once the queries that they have accepted are answered |
| MLServer | It declares no tensors unless `model-settings.json` does, and names its output `predict` | Stock requests reach it unchanged. The worker asks for no output by name, and takes what comes. Give `profile` a `sample_file`, or `--features` and `--ranking-inputs` |
| | It takes only JSON over REST, writes NaN as `null`, and gives scores the shape `[N, 1]` | All are read. Prefer its gRPC port |
| | Its gRPC messages are limited, by default to 4 MB | A batch that is over it is split, and a query fails with the server's reason. Raise `grpc_max_message_length`, or set `max_batch_size` in the URL |
| MLServer, KServe | They can answer gRPC in typed `contents`, where Triton always uses raw tensors | A gateway answers their callers in kind |
| OpenVINO Model Server | It takes raw tensors over REST, though it lists no extensions | The worker knows it by name, and sends raw tensors |
| | A model's batch size is often fixed | Under `per_row` the worker cuts and pads. A model with a dynamic first dimension wastes less |
| any | It closes idle connections | A call that gets no answer on a used connection is sent again on another |
| | It may answer one call twice, as after a timeout of its own | A connection is closed after any answer that holds no result. Each call has an `id`, and an answer with another call's is thrown away |

The rules for failures speak of HTTP statuses. Of gRPC's codes, `INVALID_ARGUMENT`, `OUT_OF_RANGE` and `FAILED_PRECONDITION` blame the request, and `DEADLINE_EXCEEDED` says that the batch is late.
`NOT_FOUND`, `UNAUTHENTICATED`, `PERMISSION_DENIED`, `RESOURCE_EXHAUSTED` and `UNIMPLEMENTED` have their usual statuses. `UNAVAILABLE`, `CANCELLED` and `ABORTED` count as 503, and any other as 500.

| to compare | add |
| --- | --- |
| uneven sizes | `--products scenarios/sizes.csv` |
| direct calls to one server's own batcher | `--speeds 1 --cores 4`. `tools/batcher` is such a server, which stands in for an accelerator |
| by gRPC | a server that prints a `grpc://` URL |
| a model whose rounding depends on its batch | `--within 1e-5` |
