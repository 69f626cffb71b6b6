# Inside the files and the lab

The exact rules behind [the file formats](../../docs/formats.md), [benchmarks](../../docs/benchmarking.md) and [the simulator](../../docs/simulator.md), as they stood at `b226347a`.

## The files' limits

A mistake, such as an unknown key, is reported with its file, line and cause. Files are UTF-8, or UTF-16 with a byte-order mark. Times need a unit: `60ms`, `30s`, `1h30m`.
Money is held in millionths of a dollar an hour. YAML may not use `%TAG`, or `\u` surrogate pairs.

A key with no value, or with `null`, is a mistake too: leave the key out for its default. So is a name or other text with a character that looks like a space or like nothing, such as a no-break space from a web page.

A file may have 4 MiB and 1,048,576 words and punctuation marks, and a catalog a quarter of each. A scenario and the files that it names may have 16 MiB, counted each time that they are named.
YAML may have 2,000,000 values with its aliases written out, 100 keys in a mapping and a depth of 100. A CSV row may have 1,000 cells.

`sizes` is a list of `[products, weight]`, with 1 to 10,000 products, or the path of a CSV file. Weights are scaled to
sum to 1, and rows of one size add up.

The CSV file's header says which columns to read: those named `products` and `weight`, or else those that it describes in known words, such as
`batch size` or `items`, and `count`, `frequency` or `share of queries`. Without a header the file must have just those two columns of numbers, in that order.
`plan` prints the mean size that it read.

Commas, semicolons and tabs all separate cells. Titles, empty rows, `#` comments, decimal commas and percentages are
understood. Whatever leaves a doubt is refused, such as the header `id,products`, a row of totals, or `1.000` products.

## Catalogs

| key | meaning | default |
| --- | --- | --- |
| `usd_per_hour` | above 0. Billed by the second from rent until release or reclaim | |
| `max_count` | the most that can be rented at once, warned and dead machines included; 1 or more | no limit |
| `boot` | from rent until it can serve. A cluster's first pool skips it | 0s |
| `slots` | batches that it runs side by side | 1 |
| `curve` | `[products, milliseconds]` for one batch, in rising order of products. Linear between points and flat below the first; it may dip. The last point is the largest batch. A query that goes whole may be larger, and takes time in proportion | |
| `query_time` | what a batch takes, beyond its curve, for each query or part of one that it holds, such as `1.9ms`. It stands for a shopper's tower or history | 0s |
| `whole` | each query is a batch of its own. A running cluster sets it by what its workers do | false |
| `noise_cv` | the coefficient of variation of a lognormal factor, with mean 1, on each batch's time | 0 |
| `speed_spread` | each machine's times are multiplied by one draw from 1 ± this | 0 |

A machine with `burst` has a balance of credit that starts full and stays within ± `credit × slots`. It gains
`sustained_share × slots` seconds a second, and each batch spends its own time. A batch that starts with the balance at 0
or less throttles the machine to `throttled_speed`, until a batch starts with the balance back at half.

- **Assumed.** Every other figure is, such as knees, boots, quotas, stalls, lags, the shapes of loads, models' sizes, the catalogs `fast` and `gpu-fleet`, and the light model of the `two-stage` files. The `mid` type has a slot for each of its four cores. The accelerator's curve from 1,000 to 4,096 products continues its measured line, which adds a third to its limit. The `paper-*` catalogs leave that out.

## Scenarios

| key | meaning | default |
| --- | --- | --- |
| `floors` | with `auto`, up to 64 scheduled floors: `{name, qps, from, for}`, and optionally `every`. `from` is an RFC 3339 time, with its offset from UTC. In `sim`, the clock starts at `1970-01-01T00:00:00Z` | |
| `tenants` | a list of `{name, weight}`. In a scenario each also has `traffic`, its share of `load`. The clients are dealt out among them | none |

| key | meaning | default |
| --- | --- | --- |
| `actual_catalog` | how the simulated machines really behave. Each type in it replaces the `curve`, `query_time`, `noise_cv`, `speed_spread` and `burst` of the one with its name. Planners and dispatchers aren't told | as `catalog` |

`--scale F` multiplies every budget, `demand_qps`, `qps`, `pool`, `max_count`, `dispatchers` and token bucket. Counts are rounded, never
to zero, and two dispatchers remain where the file has two or more. `clients`, the number of models and an event's `count` stay as they are.

## Stored formats

Each change and snapshot inside a log or backup has a `format` too, which is 8. A leader writes a format only once every controller reads it.
From format 5 on a cluster has a name, and logs, versions and instances are compared only under the same one.

A log is replaced by a snapshot after 256 entries or 4 MiB.

Two kinds of change make no version: the scaler's `learning`, and the leader's `waits`. A snapshot has the learnt loads in one string of base64, `(loads)`.

Every older format is still read, and a log or ledger is rewritten in the present one at the first start. The old file stays beside the new one, as `raft.db.format1`, `ledger.jsonl.format1` or `ledger.jsonl.format2`.

## The bench

`larkspur bench --help` describes every flag. `--scale` leaves alone what other flags give, such as `--qps` and `--dispatchers`. `--duration` drops the events after its end. `--find-capacity` plays none, and its result describes the last trial.
`sim` takes these flags too, but only plans for a `--protocol`.

Each process has its own folder and ports. There are enough load generators to leave each half idle at the peak. Time 0 is when the
whole first pool serves and every generator's clients have reached their dispatchers. Each query draws its own inputs.

- `--dir` keeps each role's disk and log.
- Clusters on one host can share `--ports`. Keep that range out of the kernel's ephemeral one, or a killed role may not get its port back.
- `--pack` puts several machines in each worker process, each with its own socket. Workers can't then be paused, partitioned or restarted. A process has one core, which carries about 1,000 busy machines.
- On one host, `bench` packs unasked if a scenario has several models or a load of over twice the rating, over 4 machines for each core, and no event or `--outside-faults` that needs a process for each. Each process then holds about half a core's work, from one zone. The result says so, and `--pack 1` turns it off.

Nothing is left running after Ctrl-C, a failed start or SIGKILL, though an agent that is cut off takes 5 minutes. A process that ends unasked fails the run, with the end
of its log. `LARKSPUR_ALWAYS_TLS=true` encrypts on loopback too, and `LARKSPUR_LOG_LEVEL=debug` reaches every role.

Where many unpacked workers share a host with other roles, they lower their own scheduling priority, so that they don't take a core from a dispatcher.

A worker process takes about 6 threads, so `peak` needs about 22,600. `bench` and `up` refuse to start if a limit of the kernel, the cgroup or the user leaves too few. The error names the limit, and the least `--pack` that fits.
Machines that are rented later aren't counted, and with `--listen` no host is checked.

Events need no root. A killed role comes back at its old address, and a `restart` waits for each node to serve, recover or vote before it stops the next.
In a `partition` the victims stop using their sockets to those peers, and close none. A `budget` or `price` is asked for until it is saved, or a later event sets the same thing.
Under `noise` each process sleeps through its own freezes, and holds what arrives until the delay is over. Handshakes, REST and gRPC get no delay, and `--pack` can't play it.

An event that names the leader waits until there is one. One that finds no victim excuses nothing. One seed gives `sim` the same noise.

Each host runs a *witness*: a process that pings the others over UDP, and shares nothing with the cluster. Its figures show what the hosts and the network did to a run. Under `--witness-idle` the cluster writes no CPU profiles.

`busy_cores` is the CPU that all the hosts used, and `stolen_cores` is what hypervisors withheld from them. A host is *starved* if a third or more of the CPU that it asked for was withheld.
`hosts` gives each one's `cores`, `busy_cores`, `stolen_cores`, `starved` and
`stalls`: the times (`at_s`, `ms`) when its witness was 25 ms late or more.
`LARKSPUR_CPU_PROFILE=DIR` has every process write a CPU profile there.

Before the run, each load generator starts one more server, and calls it directly with up to 256 queries of each size, one query at a time. The run sends those queries, by any `--protocol`.

- Ranking queries have normally distributed features, and IDs up to 1,000.
- A model with its own tensors gets its sample request, cut or padded to each size, with its FP32 and FP64 values scaled at random.

Callers keep a fixed number of queries open, each with its own ID, and one wrong score fails the run. So `queries/s` is the dispatcher's limit only if `cores` is near `--cores`.

Start an agent beside the bench to use its host too. An agent starts only larkspur's own
roles, from typed requests. Controllers and registrars go on different hosts, each dispatcher and load generator gets 1.25 cores, and workers get the rest. The cloud keeps each cell to a few hosts, as a placement group would. `--scatter` spreads every cell over all of them,
which costs far more where hosts are joined by tunnels.

A role other than `worker` that some agent names in `--roles` runs only on the hosts that name it. An agent with `--zone` runs only that zone's nodes, callers and machines.

Without a bench, `larkspur host --cloud ADDR` runs workers for a `larkspur cloud` that you started yourself. They carry
on while that cloud restarts.

To try all this on one host, run `tools/namespace-hosts 4 peak --scale 0.1` as root. It has been tested only at that scale.

Each hits every role on that host, and excuses the 10 s from its start. `FOR` lasts until its roles listen again.
Start a host's agent again with the same flags, and it starts its roles again on their disks. Its workers stay dead, and
the controllers replace them.

| `--policy` | what it is |
| --- | --- |
| `pack-by-load` | An older design of `pack`, which sizes its batches from an estimate of the load |
| `pack-no-merge`, `pack-no-split`, `pack-no-rest`, `pack-no-learn`, `pack-no-gang`, `pack-no-thrift`, `pack-no-margin`, `pack-no-hedge` | `pack-by-load` without one mechanism |
| `pack-oldest-first`, `pack-min-cost` | `pack-by-load` with another rule for choosing batches |

`bench --protocol NAME` sends the load by grpc-go, or over HTTP/1.1, with the same schedule and checks as the native protocol. Its dispatchers have no more threads than the table above gives.

- Each load generator is one caller, which never retries. By gRPC it uses grpc-go's xDS, with its zone. By REST it spreads its queries over about two dispatchers that are ready, in any zone.
- In the record, a call that breaks or has no answer after 1.8 deadlines is ended by the client: as deadline-exceeded, or as unavailable if its ID was sent twice.
  The ID that is sent is the record's, in 16 hexadecimal digits. Only predictions have a version.
- Stock clients get no timings, so `misses` goes by outcome. Its hops, and a note with the causes, are the dispatchers' own.
- A `noise` event's `delay` isn't played between a stock client and its gateway. A `partition` is, in the client's process.

## The simulator

- About 500,000 queries are scored and checked, up to 4 GiB of their features, unless `--score-every` says otherwise. The others carry only a size, and take the same time.
- `--threads` spin, so a run gives up some whenever the host can't run them all. Each of `--hosts` can use one real core.

| | in the simulator |
| --- | --- |
| network | 0.5 ms each way, with no loss, jitter or limit on bandwidth. A `noise` event adds delay and freezes |
| bytes between zones | each frame counts as it is read, with the features and request bytes that it would have had |
| processing | each event loop is charged for its CPU time. With `--free-cpu` it takes none, and dispatchers and load generators start a turn at most every 0.5 ms |
| stock callers | a scenario's `protocol`, or `--protocol`, is played through the real gateway and xDS server. Callers build and check the same requests as in a bench. By gRPC they use a model of grpc-go: flow control, cancels, back-off, priorities, weights and outlier ejection. A run takes about twice as long as with `--protocol native` |
| TCP | a stock caller's connection has Linux's buffers, acknowledgements and resets, which go on while a process is paused. No packet is lost. Every host is on loopback, so gateways ask for no TLS or client's token |
| large bodies | what a gateway decodes or encodes off its loops takes no time there. Its cost is in the price of the bytes that the gateway reads |
| disks and planning | 1 ms for work that a real node does off its loop |
| clocks | each node's has its own origin, and none drifts |
| faults | a kill closes connections. In a pause, frames and timers wait while the clock runs on. What a partition holds up arrives in order once it heals |

It doesn't run TLS, a proxy or the operator's HTTP API.

`peak` at full scale takes about 10 seconds of CPU for each simulated second, so start with `--scale 0.1` or less. `market --scale 0.1` takes about 5, and several GB of memory. Small pools bear stalls badly, so a scenario with noise can fail at 0.01 and pass at full scale.

Dispatchers, their gateways, registrars, workers and load generators pay for their work, so a simulated cluster can run out of CPU as a real one does.
A role's clock moves on while it works, and its own measurements of how busy it is see that. Controllers and the cloud are free.
The result has `dispatcher_cores`, `busy_cores` and `roles`, as a bench's does.

    CPU time = Σ count(item) × price(item) × (1 + 0.8 × busy²) / core speed

`busy` is the share of a shared host's cores that are in use, and 0 on cores of a process's own. The items are what can be counted at a loop's sockets and turns, so the model needs no change when a role is rewritten, only a new fit.
`roles` in a result gives each second's counts as `work`, and as `front_work` for gateways. `lab/cost/table.json` has every price in nanoseconds. These are a dispatcher's, with gRPC:

| item | counted for each | main loop | gateway's front |
| --- | --- | --- | --- |
| `wake` | time that the loop's thread has slept | 14 µs | 45 µs |
| `turn` | turn of the loop | 18 µs | 28 µs |
| `read`, `write` | system call. With TLS a write costs 7 µs more | 6.8 and 12 µs | the same |
| `byte` | byte read or written, those that a query only stands for too. With TLS 0.23 ns more | 0.45 ns | 0.38 ns |
| `frame` | frame between nodes, in or out | 0.85 µs | |
| `query` | query or reply that arrives as a frame | 0 beyond its frames | |
| `call` | request by REST or gRPC, answered or refused | 0 | 9.6 µs |
| `batch`, `part` | batch sent to a worker, and query in it | 3.3 and 5.3 µs | |
| `second` | second that the process lives | 40 ms | |

A thread waits for a core, and keeps it for a whole turn. A gateway's fronts get threads, and busy loops space their turns, by the product's own rules.

The prices are fitted to 70 real runs on a virtual machine with 32 AMD EPYC cores (family 25, model 1). On that host, two runs of the same load differ by up to 30% in CPU time.

| run that was not in the fit, for 10 s | dispatchers' cores: real; simulated | in time a second: real; simulated |
| --- | --- | --- |
| `tenants --scale 0.1` | 1.21; 1.15 | 24,013; 24,013 |
| `overload --scale 0.08 --protocol grpc --rated 2` | 1.71; 1.76 | 25,307; 24,490 |
| `market --scale 0.055` | 2.95; **2.31** | 16,495; 16,495 |
| `dark-zone --scale 0.15` | 6.92; 6.32 | 44,370; 44,995 |

`tools/pastlimit` raises the load on a dispatcher with one core, in `bench` or in `sim`:

    go run ./tools/pastlimit --bin ./larkspur sim market

| load | the limit, in queries a second: real; simulated | the share of it that is left at up to 3 times the limit: real; simulated |
| --- | --- | --- |
| `peak-grpc` | 17,000 to 21,000; 21,900 | 0.63 to 1; **0.03** |
| `market` | 7,500 to 7,800; **9,700** | 0.25 to 0.54; **0.03** |
| `peak` | about 37,000; **83,700** | 0.91; **0.26** |

So expect these differences:

- **A real core's speed wavers, and a simulated one's doesn't.** A real dispatcher begins to miss deadlines when it is about 80% busy, and a simulated one only when it is full. To allow for that, also try `--core-speed 0.8`. That brings `peak`'s limit down to 37,500.
- **Far past the limit, the simulator is harsher** than most real runs.
- **A gateway that is near needing a second thread** gets one sooner on a real host, and then costs about a quarter more.
- The prices for REST and for gRPC streams rest on two or three runs each. Between real hosts, a write may cost less than on loopback.

`measure` plays the steady loads of `tools/fitcosts/runs.go`. For each kind of loop it prints the cores that its processes used, and its counts in an average second. With `--sim-cores 32` it prints the same rows from the simulator.
`fit` finds the prices by non-negative least squares on the relative errors, writes the table, and prints the errors. A test fails if the table isn't the fit of the rows, and another if the product imports it.
The journal has the other models that were tried.

## The control

The servers have no limit on their capacity. The callers are `larkspur`'s own load generators, with grpc-go's round robin in place of xDS, and the same code checks every score and counts what was in time.

Run the two alternately, several times each, and compare the shares in time. With `--json`, the fields have a bench's names. `held` says that 99% were in time in every 10 s.

| larkspur's role | what runs in its place | set by |
| --- | --- | --- |
| `client` | the same load generators | `--generators` |
| `dispatcher` | one HAProxy for each dispatcher that the planner picks, with 3 threads | `--dispatchers`, `--threads` |
| `worker` | one server of 3 threads for every 4 cores that workers would have had | `--service-time` |
| `controller`, `registrar`, `cloud` | nothing, though some host must take each role | |
