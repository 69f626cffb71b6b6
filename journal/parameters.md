# Parameters and request bytes

## The problem

The gateway dropped every parameter that it didn't know, on the ground that it couldn't change the answer. That was a guess, and it was wrong.
KServe's Python servers read every input as a column of a table if the request says `content_type: pd`, and otherwise only the first input. Through the cluster, such a server answered
`[30, 40]` with status 200, where a direct call gave `[31, 42]`. `TestAServerThatReadsContentTypeAnswersAsItDoesDirectly` shows that at `970dbd39`. The model's own response parameters were dropped too,
and our copy of the gRPC schema lacked the field for an output's.

Ranking queries also needed bytes that go once with a query, such as the shopper's history. Both are things that a query carries beside its rows, so they have one design.

What the servers do, from their documents and source:

| server | habit | so |
| --- | --- | --- |
| KServe | It reads `content_type` from the request, and without `pd` takes `inputs[0]` | The order of the inputs is part of a request. Queries with other orders used to be merged, and no longer are |
| MLServer | `content_type` says how a request, a response or a tensor is encoded | It must come back from merged calls too |
| Triton | Custom parameters are free, but for `sequence_*`, `priority`, `timeout`, `headers` and `triton_*`. `classification` on an output turns it into the top classes, as BYTES | Only a batching model's classes are by row, so such a query goes whole |

## The invariants

| invariant | what it costs |
| --- | --- |
| A parameter is passed on unless `tensor/reserved.go` names it. No list says what matters | A caller that sends an ID as a parameter loses merging |
| Equal sets are equal strings. A set has one encoding, and each number one spelling | One copy of at most 64 KiB at each end. `==` decides what merges, and the type is safe to share |
| A query's payload is one run of bytes, and what it carries once is `Whole` columns in that | Nothing for a query without any: the same frame, and `wire.Rows` is still 48 bytes |
| A response parameter reaches a caller only from a call that held that whole query alone, or by a declaration | Under `per_row`, undeclared ones come and go with the load |
| Only a few sets share a batch | A scan of 256 hashes for each query with parameters, and 2 KiB for each version |

The names that aren't passed on are few on purpose. Passing one too many costs merging, and dropping one too many gives a wrong answer. So `baggage` and `sequence_length` go to the model.

## Where the bytes go

| option | why not |
| --- | --- |
| A second slice in `wire.Rows` | About fifteen places in the router, the gateway and the dispatcher copy, count or hash `Data`. Each would have to remember the other slice, and one that forgot would point into a reused buffer |
| Send such a ranking query as the model's own tensors | `Slice` copies those, and simulated machines don't take them |
| A table before the rows | A slice needs an offset, and every reader of rows must skip the table |
| **A table after the rows** | Chosen. A slice is `Data[from*width:]`, so it still starts with its rows and ends with the table. The rows between aren't sent |

A ranking slice is therefore two runs of one buffer, `RowData` and `Extras`, and nothing is copied to make it. A data path that keeps each payload in one counted buffer can write those two as they are.
The model's own tensors are still copied when they are sliced. Their parameters are `Whole` columns too, so they need no separate handling when that changes.

A real model must say how it wants the history, since a tensor has no notion of "once for each query". Copying 4 KiB to each of 250 rows makes 1 MB of a 35 KB query. One history for each call ends merging.
So the form to prefer is a list of histories, with `request_index` to point each row at its own. All three are supported, by what the model declares.

## What comes back from a shared call

A response parameter may be `rows: 37`, or the best product of the call, which is another caller's.

| option | verdict |
| --- | --- |
| Give everyone all of them | It leaks, and is wrong |
| Keep those that the probe saw with one value in every call | A guess. `any_blocked: false` passes every probe. It is then wrong for a caller whose rows alone would differ, and its absence tells of someone else's rows |
| Keep those on which all parts of a split query agree | Not enough: two halves both say `rows: 100` |
| If a merged response has any, run each query again alone | Exact, but a server that labels every answer would lose merging, and pay for the first call too |
| Give a divisible query only declared ones, even when it is alone | The same answer at any load, but it withholds a word that is known to be right |
| **All of them when alone, and otherwise those declared** | Chosen. The parts must also agree. `content_type` counts as declared |

## A caller whose parameters always differ

My first version left the dispatcher alone, since a worker already makes several calls for a batch whose whole-query tensors differ. That was wrong. The dispatcher predicts one call's time,
and a caller with an ID among its parameters used to be merged. On real sockets, with two machines that take 5 ms a call, a deadline of 60 ms, and 1,500 plain queries a second:

| the other caller's queries a second, each with its own parameter | plain queries in time | if every query with parameters is a batch of its own |
| --- | --- | --- |
| 200 | 85 to 99% | 100% |
| 400 | 49 to 56% | 100% |
| 800 | 8% | 100% |

But callers that always send `content_type` must still merge. So a set is merged only if it is common. These are simulated, with 1,500 queries a second from each caller, and give the share in time of the plain caller and of the one with parameters.
The first row's sets took turns, and the others' were drawn at random.

| a set is merged if it has | 2 sets | 3 | 4 | 5 | 7 | 100 |
| --- | --- | --- | --- | --- | --- | --- |
| 1/8 of the last 64 | 100, 100 | 100, 100 | 99, 99 | 54, 52 | 14, 12 | |
| 1/2 of the last 64 | 90, 63 | 100, 14 | 100, 13 | 100, 13 | 100, 13 | 100, 13 |
| 1/3 of the last 64 | 100, 100 | 89, 60 | 100, 21 | 100, 14 | 100, 14 | 100, 13 |
| 1/4 of the last 64 | 100, 100 | 79, 79 | 82, 61 | 87, 35 | 100, 16 | 100, 13 |
| **1/4 of the last 256** | 100, 100 | 100, 100 | 78, 55 | 100, 18 | 100, 14 | 100, 13 |

The share follows from the profile: as many calls as fit in a third of the deadline, which is 4 here. With a plain caller, a constant one and a unique one, the first two went from 3% and 2% in time to 100%.

Every threshold has a bad case, where the sets sit on it and batches of one call and of several are mixed. That is a known issue. The cure is for the policy to know each query's set, fill a batch from one set,
and rate the pool for that. It would also serve whole-query tensors, and machines that hold several models.

## What it costs

All on a busy shared host, on 4 cores. For a query without parameters, these are the commits before and after, run in turn. Each cell is the least and the median.

| step | runs | before | after | allocations |
| --- | --- | --- | --- | --- |
| read a gRPC request | 25 | 368, 620 ns | 364, 572 ns | 2, 2 |
| read a binary REST request | 25 | 1,752, 2,916 ns | 1,704, 2,517 ns | 14, 14 |
| write a gRPC response | 25 | 138, 190 ns | 141, 190 ns | 0, 0 |
| write a REST response | 25 | 247, 358 ns | 230, 350 ns | 2, 2 |
| pack, merge, split and join 15 rows (`codec.BenchmarkQuery`) | 25 | 5.5, 9.2 µs | 5.4, 7.3 µs | |
| the Go client with 256 callers (`BenchmarkScore`) | 9 | 17.0, 19.1 µs | 17.0, 18.7 µs | 11, 11 |

The first version seemed about 80 ns slower at writing a response, and a fifth slower in the codec. It walked empty sets and maps, and grew its slices one step at a time.

`oipbackend.BenchmarkExtras` sends one ranking query after another to a gRPC model server. These are medians of 5, in ms, for 10 rows and for 10,000. They are mostly waiting, and runs differ by about 1 ms.
It sends three parameters and gets six, or sends 4 KiB of request bytes.

| interface | nothing | parameters | request bytes |
| --- | --- | --- | --- |
| Go | 6.5, 3.4 | 6.1, 3.7 | 6.1, 3.3 |
| REST, JSON | 6.8, 8.2 | 6.8, 8.8 | 7.5, 9.8 |
| REST, binary | 7.1, 4.9 | 6.5, 4.9 | 8.0, 5.0 |
| gRPC | 7.2, 4.6 | 6.5, 5.0 | 7.2, 5.2 |
| a stream for each query | 7.0, 4.6 | 6.8, 4.7 | 7.2, 4.8 |
| gRPC through the proxy | 6.3, 4.3 | 6.4, 4.6 | 6.3, 4.6 |
