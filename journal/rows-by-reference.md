# Rows that point at their bytes

**Problem.** At `970dbd39` a query's rows were one run of bytes, in which each product's ID was followed by its features. No caller and no model has that form. So the gateway and the Go client converted every float,
the router, the pipe, the dispatcher and `Batch.Send` each copied the result, and the worker took it apart again. At 128 features, copying and allocation were 24% of the dispatcher's profile by the Go client, and 37% by gRPC.

**Roofline.** A relay must have the kernel copy each byte in and out. A bare relay takes 48 to 65 µs for a query of 126 KB here, which is 0.58 to 0.68 of what a tuned HAProxy takes. So the goal of 0.5 is below this host's floor.

All figures are from a shared virtual machine, at loads of 15 to 80. Only figures from one run can be compared.

## The design

| invariant | what it costs |
| --- | --- |
| `wire.Rows` only points at bytes: IDs, features and columns, each in the caller's datatype | The struct has 136 bytes, and had 48. A query with columns allocates their list once at each hop, and once for each slice |
| Rows are lent to a call. Whoever needs them for longer calls `Keep`, and is the one owner of the result | Nothing for large rows. Bytes outside the buffer, such as labels, are copied |
| Rows share a buffer only if they take 8 KiB and a quarter of it | One copy of a small query, which can then never keep a large buffer alive |
| Memory limits count a large query's whole buffer | Up to a fifth fewer such queries fit, since buffers come in classes |
| A batch is sent column by column | The parts' headers are read before any of their bytes |
| A call to a model server ends only when its library has let go of the bytes, or holds a reference of its own | A REST server that answers without reading holds the call until its connection is closed, which takes 50 ms |

The owners are the Go client's `outgoing`, the gateway's job, the router's held and pending queries, the dispatcher's query and the worker's job. Batches, hedges, retries and the relay borrow from the query.
The answer to a model's own tensors is kept in the same way, as references to the results' frames. Ranking scores are still copied, since they are 4 bytes a row.

## One form, or two

A ranking query could have been columns too. That needs a list for every query, and `peak` allocates nothing. So IDs and features are two fields, and all else is a column. `Runs` hides the difference from the code that keeps or hashes rows.

## Small rows

`BenchmarkQuery` in package `dispatch` plays queries of 244 IDs with no kernel. These are its profiles' figures for the dispatcher, in µs a query. Each row has its own run of the old code.

| option | old | new |
| --- | --- | --- |
| every query calls `Keep` (`56bdb041`); the figures are for receiving a query alone | 0.23 | 0.63 |
| small rows go to the dispatcher's prefetched buffers, and the query holds a `wire.Rows` | 1.74 | 1.97 |
| **the query holds only their bytes, and a pointer for large ones** | 1.58 | 1.70 |

**Wrong guess:** that a pooled buffer would cost a few atomic operations, or 30 ns. Its count is in a cache line that was last touched a deadline ago, and the atomic operation also waits for the stores to the cold query.

The remaining 0.1 µs includes the simulator's new queues. On real processes it can't be seen. In three pairs of `bench peak --scale 0.1`, the dispatchers took 1.03, 1.01 and 1.15 cores before the change, and 1.15, 0.93 and 1.17 after it.

## The Go client

A caller may reuse its slices when a call returns, and `Score` may return early when its context ends. So the client still copies the bytes, once, into a pooled buffer. It no longer converts them.

| `tools/haproxy-compare`, 128 features | dispatcher, over HAProxy | over a bare relay | caller, µs |
| --- | --- | --- | --- |
| `970dbd39`, by another rig | 0.95 | | 165 |
| columns, and references in the dispatcher; generated IDs | 0.63, 0.65 | 1.08, 1.07 | 94, 104 |
| with one machine on several sockets too; generated IDs | 0.65, 0.69 | 0.96, 1.01 | 100, 85 |
| the same, with the caller's IDs | 0.76, 0.77, 0.71, 0.71 | 1.17, 1.13, 1.08, 1.23 | 97, 102, 96, 79 |

The caller's figure includes drawing the features and checking the scores. System calls are now 84 to 86% of the dispatcher's profile.

## The worker

The worker merged a batch's tensors by copying them. `http.Transport` then got a second copy, which it wrote 32 KB at a time.

| option | outcome |
| --- | --- |
| tensors in pieces, all the way to the socket | Not built. Padding, slicing, JSON and gRPC would each need a second form |
| **the dispatcher writes a batch column by column** | It only orders its vectors differently. The merged tensor is then a slice of the frame, for every protocol. Parts whose columns differ in order are still copied |
| **a REST body that the socket recognises** | A batch of 2.4 MB takes one `writev`, after one for its headers |
| **a gRPC codec that points at the frame** | The usual codec cleared and filled a new buffer. Workers and servers together went from 306 to 268 µs a query at 128 features, in one pair of runs. The library's own write buffer still takes a copy |
| `vmsplice` to the server's socket | Not built. It would save about a fifth of the worker's time, or 3% of the machine. But the kernel would read the pages after a call is given up, when they may hold another caller's query |

With LightGBM, at 250 products of 301 FP64 features, the worker's share of its machine's CPU was 26 to 28% before. It was 23 to 24% with columns alone, and is 16 to 17% with the second and third options, which weren't timed apart.
Seven tenths of that are system calls: the kernel copies 600 KB in and out, on the model's own core. HAProxy has no such cost, so larkspur can only draw level, by merging.

| `tools/leastconn`, four machines, `--maxconn 2` | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| 250 products of 301 features, trials of 3 s | 859 and 921: 0.93 | 1,125 and 1,131: 0.99 | 1,125 and 1,050: 1.07 |
| 15 products of 16 features, trials of 2 s | 13,154 and 5,378: 2.45 | 11,944 and 6,589: 1.81 | 13,564 and 4,324: 3.14 |

The wide model is the example's, with 301 features and 100 trees. The search flatters larkspur on a noisy host, since one stall fails a trial of HAProxy's, which sheds nothing. By CPU alone the wide ratio is 0.85 to 0.9.
One earlier run, with two machines and at a load of 70, gave 0.14: the profiles were half as fast as the machines, and a stall ended the search.

**With wide rows the ratio can't pass about 1.0 while a worker shares the model's core.** In a later run with 200 trees, HAProxy held 677 a second and kept the machines 92% busy. larkspur held 588, which is 0.87 of that, with the machines 89% busy.
The workers took 8.6% of that time, and nine tenths of theirs was in system calls. With no idle time at all, the ratio would have been 0.99. With no worker it would have been 0.95.

The same run gave 0.67 at 15 products of 301 features: 4,535 against 6,726. The machines were under half busy there. The load had only one core, and so did all our other roles together. We didn't find out which was the limit.

## What still reads a healthy query

A version with three machines or fewer in a cell hashes up to 10 MB of scored queries a second, for the reason in [two-strikes.md](two-strikes.md). Keeping references and hashing them only after a crash would hold that much memory for each second that is remembered, to save a thousandth of a core.
