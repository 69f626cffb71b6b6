# Inside a dispatcher

The rules behind the [architecture](../../docs/architecture.md), as they stood at `b226347a`. No user sets any of them.

## A query's path

1. **The client picks a dispatcher.** The Go client divides its load among the dispatchers by their *weights*, which are the capacities that they announce. A REST or gRPC client may call any dispatcher, whose gateway keeps its own share and passes the rest on. Both prefer their own zone, and dispatchers steer gRPC callers there.
2. **The dispatcher's *ingress stage* takes the query,** whatever its protocol. The stage owns its ID, its deadline and its outcome, and asks a cell to score its rows by a time.
3. **The query passes three gates,** each of which can refuse it.
   - **The host** must have the CPU and the memory for it. That is decided before its rows are decoded or copied.
   - **The cell** admits it if the work ahead of it leaves enough time, and its tenant has not had its share. Otherwise it passes the query to a cell with room, or cuts the lists of callers who allow that, or else refuses it at once.
   - **Its ID** is reserved at the registrars while the query waits and runs. No response, not even a refusal, leaves until a majority has granted the ID, so a retry through another dispatcher can't get a second one.
4. **The cell forms a batch** from the waiting queries, just before a machine has a free *slot*. The worker turns the batch into calls to its model server.
5. **The cell joins the scores, and the stage replies.** If they don't come in time, the query is refused as deadline-exceeded. A query that the model fails on is tried twice.

A cell knows no IDs. When a query is passed to another cell, it stays with the stage that took it first.

A gateway or a proxy must still pass the answer on to its caller. It sets time aside for that *way back*, from each connection's round trips, and the cell gets a deadline that is so much shorter. With a deadline of 60 ms and a way back of 12, the cell has 48 ms. The 12 never count as time that the query has waited. Queues on the path can take a quarter of the deadline in this way, and a long path half.

A query's tensors cross the cluster as opaque columns, which a dispatcher only cuts by row. Large ones are sent on without a copy.

## Cells

Each worker ranks the dispatchers by its type and its *seat*, which is its number within that type. That gives every cell a like share of each type, and spreads a lost cell's workers over all the others. With zones, a worker prefers its own.
Where cells would be too small to absorb bursts, some dispatchers *stand by* without machines, and pass their queries to a cell.

When a dispatcher dies, freezes or is cut off, its workers attach to their next choice, and clients follow. One that alone loses its callers, the registrars or the leader tells its workers to move within about 6 s, and one that gets SIGTERM hands them over during a second.
A cell without a working machine passes its queries on. When a worker is lost, its batches run elsewhere if time remains.

The nodes' clocks need not agree, since each end of a connection maps its peer's clock onto its own.

If every client pinged every dispatcher, the pings would grow as the square of the cluster. So with over 8 cells, each Go client and gateway sends to a **subset** of each model version's dispatchers, those of its zone first.
A subset has 8 members at a light load, and grows with the client's load, or when a member is in trouble. Clients shift load from their busier members to the others, which levels the cells in about 2 s.

## Matching

- **It keeps slots within reach of urgent queries.** A running batch can't be interrupted, so where deadlines differ twofold, some slots run only short batches.

The predictions start from the catalog's profile of each machine, and follow the times that its worker reports. Where those show that a type's curve is wrong, the leader saves a corrected one for the planner and every dispatcher.
The dispatcher tracks a burstable machine's credit, and rests it before it is throttled.

On a shared machine, each version keeps its own policy, and the most urgent gets a free slot. One that is sent more than its part of their measured capacity is cut short or refused as they grow crowded.

## Delay

Hosts stall, and networks take time. A dispatcher times every *trip* to a machine and back, and allows for that delay in each batch. It also reports the delay to the leader, which rents for it. If a machine's link stays full, it sends only what the link carries. Three protections act on top of that.

Ejection takes a bad peer out of service for a while, or until it is replaced. It takes no more outliers than the pool can spare.

- A machine is an *outlier* if its trips are long far more often than the pool's. It comes back once they are usual again, or at once if its own model's load needs it. Beside other models, a version's last machine in a cell is never ejected or parked.
- A machine whose model fails comes back once it scores again.
- A dispatcher whose host stalls over twice as often as the others' hands its machines over, and turns not ready. It comes back after being well for 5 to 160 s, or at once if it is needed.
- So does one that loses queries for want of CPU, if the others have room for its load. It tries again after 40 to 320 s.

A dispatcher that most others can't reach also turns not ready while they lack a model. Once its callers have left, it hands its machines over.

## The host's gate

Each event loop measures its time at work, and admits queries only as fast as it does them, in turns of about a 25th of the deadline. Tenants share that by weight, and a flood's refusals come out of its own share. `go doc ./internal/serve/hostgate` has the law.
A busy dispatcher that is refusing gives Go clients and proxies a *ration* of queries a second. They send the rest without their rows, so that those refusals cost little and still win their IDs.
A dispatcher that is over half busy announces no more weight than its CPU carries. One that is over 40% busy sends its idle machines one heartbeat a second, and not eight.

## The concurrency limit

Every batch costs the hosts CPU and packets. When they are short of CPU, the dispatcher first makes its batches longer, and so fewer. A cell with a fifth of its capacity to spare keeps short batches and hedges until its loop is nearly full, or frames really queue.
On shared machines, a loop that is nearly full also lets each batch wait a fifth of its time for more queries.
If that isn't enough, it *parks* its weakest machines, and refuses the excess load at once. Each model parks its own share, and keeps 24 at work unless it is flooded itself. They are back 1 to 2 s after the shortage ends.

## The code

A gateway also needs threads, goroutines and TCP sockets, which it takes from the interface `process.Process`. So the simulator runs the same code as a real cluster.

Other cores take the work that grows with the bytes. A dispatcher with three cores or more also gives them all its writes, with their TLS, while its loop is over 65% busy.
A gateway reads, decodes and answers requests on *fronts*, which are up to eight further event loops on as few threads as their work needs. `go doc ./internal/base/netloop` has the rest.

| folder | what it holds |
| --- | --- |
| `cmd/larkspur` | Flags and wiring. It is the only place that joins the product to the lab |
| `client` | The Go client |
| `internal/serve` | A query's path, in order: `gateway` and `oip` read it, `ingress` owns it, `pipeline` runs its stages if it has several, `registrar` grants its ID, `route` picks a cell, `dispatch` is that cell, `hostgate` and `ration` spare its CPU, `fair` and `share` say whose turn it is, `match` batches it, and `worker` runs it. `feed` paces a machine's link, and `retry` judges the queries that a model fails on. `bulletin` tells clients of a cell's capacity, and `xds` steers gRPC callers |
| `internal/serve/dispatch` | The cell, and the dispatcher that runs it. Its parts can't reach its queries or machines: `health` measures paths and heartbeats, `blame` decides whose fault a model's failure is, `partition` decides when a dispatcher that is cut off gives its machines up, `explain` and `tally` record what has happened, `buffer` holds rows and answers, and `alarm` has its timers |
| `internal/control` | The pool, in order: `observe` measures the load, `watch` follows each model's with `scale` and `reserve`, `budget` divides the money, `pool` chooses and rates machines with `plan`, and `rollout` moves the weights. `place` and `holdings` put versions on shared machines. `presence` and `fleet` follow each machine, and `edits` takes operators' changes. `controller` joins these and saves the result in `store` through `consensus`, and `ledger` rents through a `provider`. `members` changes the controllers and registrars. `manifest` compares the cluster with a settings file. `limits` keeps cuts and revocations through a restore, and `oldformat` reads what earlier releases saved |
| `internal/base` | What both use: `node`, `netloop`, `httploop` and `payload` for I/O; `wire`, `tensor`, `config` and `delta` for what nodes send; `catalog`, `auth`, `health` and others |
| `deploy` | The Helm chart, systemd units, alerts and balancers' settings |
| `lab` | `sim`, `bench`, the checker, the simulated cloud and machines, fault injection, and the policies that are kept for comparison. |
| `e2e`, `test` | Tests of the binary: on real processes, with stock clients, from a release archive, and the audit |
| `examples`, `tools` | Real models from `profile` to a running cluster, and programs that measure larkspur against others |

| to change | start in |
| --- | --- |
| a command or a flag | the file of that name in `cmd/larkspur` |
| a key of a catalog, a settings file or a scenario | `internal/base/catalog`, `internal/control/settings` or `lab/scenario`. For `apply`, a settings key also needs a field in `manifest`, and a line in `store/describe.go` and `edits/apply_edits.go` |
| what a pipeline's models are rented for | `internal/control/store/feed.go`. `pipelines.go` beside it has the rating, and what is refused |
| a pipeline's stages, fallback or top K | `internal/serve/pipeline`. Their form in REST and gRPC is in `gateway/pipelines.go` |
| why a query is refused | `Stage.Admit` in `internal/serve/ingress`, which has the gates, and `internal/serve/dispatch/cause.go` |
| how an ID is reserved, held and released | `internal/serve/ingress/query.go`. A client whose dispatcher is silent has its own part, in `internal/serve/route/doubt.go` |
| a REST route, or an error's status | `rest.go` or `failure.go` in `internal/serve/gateway` |
| how the policy `pack` forms batches, or versions share a machine | `internal/serve/match/flow`. `lab/policies/pack` is an older design |
| what a model server is sent | `internal/serve/oip/codec` and `internal/serve/worker/modelclient` |
| a metric, the dashboard or the operators' API | `metrics`, `dashboard` or `admin` in `internal/control` |
| the cloud that rents machines | the interface in `internal/control/provider`, and its tests in `lab/providertest` |

## Terms that the code uses

| term | meaning |
| --- | --- |
| attempt (copy) | One sending of a query ID. Only the attempt that holds the ID's *reservation* (claim) may get a response |
| ingress stage | The part of a dispatcher's process that owns each query's ID, deadline and outcome, for every protocol |
| gate | One of the three places that can refuse a query: the host, the cell and the ID |
| hold, pin | A *hold* is the time for which a query that has won its ID may get its response, and is renewed while the query is open. A *pin* is one more renewal, just before the response to a long deadline leaves |
| way back | The time that an answer needs from the cell to its caller. It shortens the deadline that the cell works to |

| term | meaning |
| --- | --- |
| credit, knee | A *burstable* machine spends *credit* while it works more than its *sustained share* of the time. At the *knee* the credit runs out, and the machine is throttled. A *cooldown* (rest) lets it regain credit |

| term | meaning |
| --- | --- |
| version | A *configuration version* is one saved state of the cluster, of which a dispatcher has a *config snapshot* (view). A *model version* is written `ranker/2` |
| ledger | An account of the machines that are rented. The cloud keeps one, and the leader another |

## Pipelines

1. **K shrinks,** if the stage has a `least`. Its cell cuts the list as for a short answer, but never below the answer's top K. A model that goes whole is asked again with `least` products.

The first stage is usually scored by the cell that the query arrives at. The others go to any cell that has their models.

`larkspur explain ID` shows each call. A model's and a tenant's counts are of calls, so a query of two stages counts twice there. A shrunk or fallback answer counts as a miss of the pipeline's, and the scaler rents for the queries as they were offered.

## The protocol's corners

One version gives all of a query's outputs. `model_version` in the answer names that version, or is `(unknown)` if nobody has named it. The
parameter `scored_by` adds the workers' own name for the model: `two-tower/1` on simulated machines. A request that names a version gets `not found` if only others are serving.

The datatypes are `BOOL`, `INT8` to `INT64`, `UINT8` to `UINT64`, `FP16`, `BF16`, `FP32`, `FP64` and `BYTES`. gRPC's typed `contents` lack `FP16` and `BF16`, so an answer that holds one is raw. Bytes that aren't UTF-8 must travel as binary data all the way.

In JSON, integers are exact, and a float is rounded to its type's nearest value, and written in full. Data may be nested, `null` stands for NaN, and `2e308` and `-2e308` for the infinities. A request may also write them as `NaN`, `Infinity` and `1e999`.
A string, name or ID that isn't UTF-8, or that escapes half of a surrogate pair, is `invalid`.

Until a gateway has seen a machine serve the model, it doesn't know the inputs, and says `unavailable` or `not found`.

`42`, `42.0` and `"42"` are one shopper, by every protocol. `null` and `""` stand for none, and a value of any other kind is `invalid`.

Under the name `ranker`, the metadata of such a model describes this form, and a request that fits both forms is read as this one, unless `ranker` is the model's own name.

**Encodings.** REST takes Triton's binary tensors and `gzip` or `deflate` bodies, and ignores
`Content-Type`. gRPC answers in `raw_output_contents`, as Triton does. The exception is a model whose server calls itself `mlserver` or `kserve`: there a request with typed `contents` gets those back.
gRPC takes `gzip` and `deflate` too, and its answers are never compressed. A gRPC client may send keepalive pings at any rate,
with or without a call open. REST speaks HTTP/1.1, and over TLS also HTTP/2. A client that closes its sending half still gets its answers.

| REST | gRPC | |
| --- | --- | --- |
| `POST /v2/models/NAME/infer` | `ModelInfer`, `ModelStreamInfer` | a stream answers out of order, so match by `id`. A query without one waits for those before it, except those whose deadlines are over a tenth longer |
| `POST /v2/repository/index` | `RepositoryIndex` | every version of every model: `READY` if a machine runs it, and otherwise `UNAVAILABLE` |
| `GET /v2/models/stats`, `/v2/models/NAME/stats` | `ModelStatistics` | Triton's statistics, of this gateway since it started, for each model and version. The counts are of queries. `compute_infer` has all the time from arrival to answer, and `queue` none. Failures count under the version that scored last |

On SIGTERM a dispatcher turns not ready. If anything has probed its readiness in the last minute, it goes on serving for `--not-ready-for` (5 s). In the last third of that, answers close their HTTP/1.1 connections. So set it to 1.5 times what your balancer takes to notice.
It then answers its open queries, ends each stream with `UNAVAILABLE`, and exits, within `--stop-timeout` (3 minutes).

A refusal takes a third to a half of an answer's CPU, so goodput falls as a flood grows: to about 0.5 to 0.7 of the limit at 2.5 times that load.
Shed queries get `overloaded`, or in a heavy flood often `unavailable`. Put a gRPC call's largest raw tensor last, and date it by the header, so that it can be refused before you have sent it all.

With its planned cores, a dispatcher is meant to refuse the excess of three times its rating. If refusing would take over three quarters of a flooder's share of the CPU, it leaves some of the flood's HTTP/2 connections unread, and their callers time out.

If it is frozen or cut off, you hear nothing until it is back. Its written answers then arrive late, and the requests that waited are served or get `deadline exceeded`. Those with IDs that it no longer holds, or with IDs and a wait of over five minutes, get `unavailable`.

| text starts with | REST | gRPC | Go | meaning |
| --- | --- | --- | --- | --- |
| `not found` | 404 | `NOT_FOUND` | `ErrInvalid`. But before a model's first rollout, a version that no machine runs is refused | no such model, version or path. If the default model runs on Triton, REST's text for a model has `Request for unknown model: ` before it, and gRPC's before its cause, as Triton's callers expect |

A query without an ID is given a **generated** one: 26 characters and `.generated`. It needs no registrar, so it is served while they are down.
An ID of that form from a caller always gets `duplicate ID`, so retry such a query without an ID. An `unavailable` error names no generated ID.

## Health and certificates

The only other route is `/metrics`, with the dates of the node's certificate. A dispatcher's REST and gRPC ports also answer these probes without TLS, and no query.
A connection may last 5 s and send 16 KiB. Of 128, the oldest makes way for a new one. No probe reaches the role's event loop.

Ask at `/v2/health/live` and `/v2/health/ready`, or by `grpc.health.v1` for the service `liveness`, and `readiness` or none.

A certificate proves a role, not a machine, so nodes need no host names. Only dispatchers' and controllers' certificates
carry the `--host` names, for stock clients. Servers hold only the tokens' hashes. A worker's or a client's files can't act as
another role. A node keeps its name at every peer that it is connected to: a second process under that name is refused, unless the first stays silent for 1 s.

A node needs no restart. It reads `ca.crt` and its own pair again before a handshake, at most once a second, and uses them once they are valid together. Open connections stay as they are. The tokens' hashes are read only at the start.

## Stock clients

| name | callers use | the most cores that a dispatcher uses | queries a second assumed for one | dispatchers for `peak` |
| --- | --- | --- | --- | --- |
| `native`, the default | the Go client, or the proxy | 1, or 4 for wide rows | 71,000 | 9 |
| `grpc`, `grpc-stream` | `ModelInfer`, `ModelStreamInfer` | 6 | 50,000 | 11 |
| `rest` | JSON | 8 | 41,000 | 13 |
| `rest-binary` | REST with binary tensors | 8 | 41,000 | 13 |

The rates are the starting estimate for `peak`, and fall as queries grow. A small cluster needs only a fraction of those cores. `plan --json` gives `protocol`, `cores_per_dispatcher` and `dispatchers_rated_qps`.
For a stock protocol with no `expected_delay`, the first plan allows 6 ms for the network and the client's library, or a tenth of the shortest deadline if that is less.

**The rating is the lesser of the machines' and the dispatchers'.** The dispatchers that report are rated for 80% of their capacity. If they are too few, the pool keeps its machines,
and `status` says so: its JSON then has `machines_rated_qps`, beside `protocol`.
Once a dispatcher has measured its own capacity, that replaces the estimate.

`/config` is what the model's server stated when its worker joined, and any caller may read it. It is `unavailable` while no machine runs the model.
A caller that uses the other protocol than the worker misses the server's tuning, such as `optimization`. If the server states none, or over 1 MiB, the configuration is made from the metadata.

- A tool that uses the same request IDs in each run gets `duplicate ID` in the second.
- The server's name is `triton` while the default model runs on Triton, and otherwise `larkspur`. Shared memory, sequences, decoupled models, loading and unloading, and the settings for traces and logs aren't served.

- It has a gateway's whole API but `/larkspur/explain`. When it is short of CPU it says `unavailable`.

- A caller that shows a tenant's token is served as that tenant, and gets `unauthenticated` if the dispatchers refuse it. At most 16 new tokens are tried at once. Other callers send with the proxy's own token, which may be a tenant's too. If that is refused, they get `unauthenticated`, and the proxy is ready only while another token is in use.

- `grpc-service-config.json` is for a library without xDS. Give it to the channel as `grpc.service_config`, with a name that resolves to every dispatcher. The channel tries a frozen dispatcher again every 6 s, for about a second. To keep it away, set `grpc.keepalive_time_ms` to 1000, `grpc.keepalive_timeout_ms` and `grpc.http2.ping_timeout_ms` to 500, and `grpc.http2.max_pings_without_data` to 0.
  A library takes the first of the file's policies that it has. grpc-js doesn't weigh the gateways, and grpc-go neither weighs nor ejects them unless the program imports `google.golang.org/grpc/xds`.

For an undated request, the gateway works out from its connection the earliest time that it can have been sent. If that is further back than the registrars vouch for, a request with an ID gets `unavailable`, and you may send it again.

- **By HTTP/1.1,** that time is when the connection was opened. So a connection is closed with an answer once it is 15 to 25 s old, or 2.5 s old if the answer is `unavailable`. One that has been idle for 45 s ends with a 408, so set a pool's or balancer's idle timeout to 40 s or less.
- **By HTTP/2 and gRPC,** it is when the last ping that the client has answered was sent. A client that stands still keeps its connection, though by REST it gets a GOAWAY after 45 s. A connection is closed after 2 minutes without a call.

A gRPC library keeps requests back while 1,024 calls are open on its connection, or a stream's window is used up, and the gateway can't see for how long. After 20 s of that it starts to double those limits, up to 16 times their size. If even those stay full for five minutes,
undated requests with IDs get `unavailable` until it ends. So a batch job that sends as fast as it can should date its requests.

## Tenants

- `tenant token NAME` replaces a token, and keeps the tenant's query IDs. A dispatcher honours the old one until it gets the version, which it can't while it is cut off from every controller and dispatcher.
- `tenant revoke NAME` closes the tenant's Go clients' connections. REST and gRPC get `unauthenticated`, and an open stream ends at its next message.

Each cell divides the capacity that it measures, and not the rating. So a tenant can get more than its share of the rating, and a rating that is wrong refuses nothing.
Of each limit on open queries, memory, calls and connections, three quarters go to whoever asks, and the rest by weight. The excess gets `unavailable`, and a Go client's new connection is closed.

- **Machine time** is counted in products, and a product with an unusually short deadline counts for more.
- **Weight 0** gets only what the others leave, and never causes renting. Use it for bulk work, and retry what is refused.
- **The plan** leaves out the queries of a tenant that is over its share while the machines are short, or sends ten times that, and those that are more urgent than any in the workload, or over twice as large.
  So a flood changes neither the rating nor the pool. If every tenant's traffic changes, the plan follows. With `demand auto`, more load from any tenant with a weight rents machines, within the budget.

Each cell keeps an account for each tenant and model. The work that it admits is added to the account's *debt*, and the debts are paid off by weight, as fast as the machines score. A *burst* is the debt that chance explains: about 15 ms of a large cell's work, and about 30 queries in a small one.

| the tenant's debt | its queries |
| --- | --- |
| under one burst | are admitted if the work ahead leaves them time |
| over one burst | also need room to spare, which is kept for the others |
| from about two bursts | have their lists cut, if their callers allow it |
| about four bursts | are refused |

The last two come sooner while the cell's queue is long, and later while it is empty. A debt is never paid more slowly than the tenant's share of the capacity, so no flood puts another tenant in debt.
A pool of a few machines refuses by chance well under its capacity. There, if a tenant within its share loses a query, the one that is furthest over its own needs room to spare for a while.

While a cell is offered clearly more than it can score, it divides its machines equally among *senders*, so the heaviest are refused first, and their huge queries before the rest. On hosts that stall, it does so only once it is refusing queries anyway. A gateway shares its CPU and its limits likewise.
A sender is one connection of the Go client, or one host of REST and gRPC callers. On loopback it is always one connection.
This is only a fallback: a flood from many senders gets many shares, and one that lasts changes the plan.

## Short answers

By REST and gRPC, send the parameter `least_scored`, as a number or a number in a string, and read the count in the response's `scored_products`. A query that goes whole is never short, and has no count unless its outputs are as long as its longest input.

1. It cuts the lists of that tenant and model as they arrive, all by a like share, but none below its caller's least. The share follows the work that waits, and how far the tenant is over its share of the measured capacity. After a refusal they are all cut to their least for a quarter of a second.
2. If a query still has no room, it cuts the latest waiting lists of that tenant and model to their least. That also makes room for the queries that didn't ask.
3. It refuses the query as overloaded.

## xDS

- Gateways are loaded by their cells' capacities. One without machines counts as the mean cell.
- Each caller uses two or three gateways, or up to 16 while there are too few callers to cover them all. Callers of one target are taken to have like loads, so give a much busier service a name of its own.

In those two cases the library itself ejects a gateway at which every call has failed for 0.35 s. A flood ejects nothing, and an ejection for a call that the caller has cancelled is undone in about 0.15 s. The known issues have the exceptions.

Each caller's discovery takes one of the dispatcher's gRPC connections. A request may have 4 KiB, and name 16 targets.
A connection's further streams, and those with over two targets, share a room of 256 for each of the dispatcher's cores but one, and 2,048 at most. Once that is full, the host that has most of it gets no more.

Answers carry ORCA's trailer `endpoint-load-metrics-bin`, at most every 50 ms on each connection. gRPC's policy `weighted_round_robin` weighs the gateways by it, and needs no bootstrap file, but knows nothing of zones. `grpc-service-config.json` uses it.

## Tracing

`--max-traces` (or `LARKSPUR_MAX_TRACES`) is the most traces that a dispatcher starts to record in a second, and is 100 by default.
OpenTelemetry's usual `OTEL_` variables set the rest, or turn tracing off. The protocol is `http/protobuf` by default, or `grpc` or `http/json`. The service is `larkspur`, and `service.instance.id` is the dispatcher's name.

A query is recorded only if its caller set the trace's sampled flag. larkspur starts no traces of its own. The first dispatcher to see the query then applies `--max-traces`, and any other cell follows its decision.
All callers share that cap. A query past it gets no spans, but `slowest` and `explain` still show its trace ID, marked `(no spans)`.

A recorded query costs about 21 µs, and any other under 0.4 µs, on an AMD EPYC (`go test -run - -bench Query ./internal/serve/tracing`). Spans wait in a queue of 2,048 for a goroutine that exports them. If the collector is slow or down they are dropped, and no query waits. The dispatcher logs a failed export at most every 30 s.

`query` starts a few milliseconds before `infer`, since the gateway keeps that time for the way back.

A request that is refused before its body is read, for its token or for want of CPU, has no span. Spans hold query IDs and error messages, which may quote a bad input.

In JSON, each entry has the fields of `explain --json`, among them `key`, `model`, `model_version`, `trace_id`, `recorded`, `answered_ns` and `hops_ns`, and also `ago_ns`.

- `within` is at most 5 minutes, and `limit` at most 100. A new leader starts with an empty list.
- Each dispatcher reports its four slowest queries of every quarter second, so a burst of slow queries shows as its worst few.
- A query's time ends when its dispatcher replies, and isn't weighed against its deadline. A query that a gateway refused isn't listed.
- Trace IDs appear only while tracing is on.

## Counting misses

4. To follow one query, run `larkspur explain ID`. Each dispatcher remembers its last 65,536 queries, and its gateway the last 4,096 whose IDs it couldn't win. A cell may have scored such an attempt meanwhile, so it can be listed twice. Its caller got the gateway's outcome, which has `at_gateway` in JSON.

| hop and cause | the time that it covers | what to check |
| --- | --- | --- |
| `id` | waiting for the registrars and nothing else, so usually 0. Queries that end `unavailable` for want of their verdict count here too | the registrars in `status` |
| `way_back` | from the scores to the client. A reply with time to spare waits up to 12 ms to share a write | the CPU and network of both hosts |

Dispatchers time the hops of one query in 16. A percentile is an upper bound, by 31 µs or a sixteenth.
The leader has only the dispatchers' counts.
`explain` has a query's `miss`, `machine` and `hops_ns`. For a query that expired on a machine, the cause appears once that machine answers or is dropped, within about 2 s.

A registrar that is well is `voting`. One that has just started is `recovering`, and one that is being added is `joining`. Neither has a vote yet. One that can't reach another which runs is `recovering` too, and its log says so. Its votes count, but restart none until that is mended.
It is `stalling` if most dispatchers have waited 50 ms or more for it within the last 30 s, and `silent` if it doesn't answer.
