# A benchmark that can see a wrong byte

## The problem

The data path was about to keep payloads in pooled buffers, and nothing could have seen one that was reused too soon. Generators sent features that were all zero, and no score depended on them. They sent no request bytes.
The yardstick was wrong too: `tools/bare-grpc` called `SendMsg(nil)`, which skips the codec, so HAProxy relayed empty answers, on default settings, at one size and without TLS.
And `bench` counted generators by queries alone, so with 32 features at scale 0.25 it had 0.03% in time.

All figures are from four cores of a shared AMD EPYC virtual machine, on loopback, while the host's load was 50 to 85. Trust the ratios first. A query has 244 products: 1, 32, 126 and 294 KB at 0, 32, 128 and 300 features.

## Scores

**Invariant: a score depends on every byte of its row and of its request bytes, and on where each lies.** The product's ID is XORed with the xxHash64 of its features, and the shopper's with that of the request bytes.
The two towers are as they were, so rows without either keep their scores and their vector code.

| choice | why |
| --- | --- |
| hash the bytes, and not the values | A dot product of values would miss a changed low bit, and a sum would miss a swap. FP32 and FP64 then score differently, which is right while nothing on the path converts them |
| keep a score's 10,000 or so values | A spoiled row keeps its score about once in that many. A reused buffer spoils hundreds of rows |
| the caller scores the columns that it drew | If it scored the rows as laid out for the wire, a fault in that layout would spoil both sides alike |
| draw again at the answer | Keeping the expected scores would take 1 KB for each open query, and a second way to check |
| features that are all zero count as none | At first they were hashed too. But outside drivers pad their queries with zeros and check scores by the IDs, and would have called every answer wrong. No drawn feature is zero, so a wiped row still shows |

| one core, GB a second | 32 features | 128 | 300 |
| --- | --- | --- | --- |
| drawing, with a 128-bit multiplication for each word (dropped) | 6.3 | 4.9 | 4.8 |
| drawing one word for each 32 bytes, XORed with three of the query's own | 12.9 | 14.3 | 14.2 |
| scoring | 4.9 | 9.8 | 12.3 |

So at 128 features a generator spends 30 µs on two draws and the check, of about 90 for the query, and a simulated machine 13 µs.

## The peers

`tools/haproxy-compare` now sends the same queries to HAProxy, a bare Go relay and a dispatcher, in turn, on the same core.

- **Its gRPC caller is its own.** h2load can't check an answer. grpc-go takes 320 µs to send a query that HAProxy relays in 80, so three cores of it couldn't keep HAProxy busy, and an idle relay looks dear. This one takes 70 to 100 µs, and sends frames of 16 KB as stock clients do.
- **HAProxy first took 283 µs at 128 features, where an earlier measurement had 107.** I blamed my caller, but h2load gave 245 too. A profile showed 41% in page faults and 16% in `brk`: glibc gave the 256 KB buffers back after each burst.
  With its trim threshold raised, HAProxy takes 71 to 107. Without that, larkspur would have looked level with HAProxy before any work was done.
- **HAProxy is best with few queries open:** 93, 71, 102 and 132 µs with 16, 32, 96 and 256, in single runs. It gets 28 at that size. The dispatcher gets three times as many, since they wait for machines too.
- **A deadline of 1 s was a mistake.** It was meant to keep a full dispatcher from refusing. But turns lengthen with the deadline, and the idle cluster added 5 to 8 ms. It is now 60 ms.
- **Refusals hid the cost of an answer.** A closed loop replaces a refused query at once, and one run showed 1,837 µs an answer in place of 700. Past 2% refused, the tool starts again with half as many open.

### Release 0.4.0 (`970dbd39`)

The tool was built in that release's tree, for its Go client, and run with `--no-ids --ignores-features --runs 3 --time 1s`. These are the lowest and highest of the three runs.

| CPU a query, over HAProxy's in the same run | 0 features | 32 | 128 | 300 |
| --- | --- | --- | --- | --- |
| HAProxy, in µs | 16–18 | 33–36 | 78–91 | 193–210 |
| the bare relay | 0.66–0.71 | 0.71–0.89 | 0.50–0.77 | 0.52–0.54 |
| unary gRPC | 0.79–0.92 | 2.36–2.41 | 3.07–3.47 | 3.56–3.95 |
| REST, binary | 1.70–2.17 | 2.83–3.20 | 2.89–3.97 | 3.23–3.86 |
| the Go client | 0.22–0.23 | 0.59–0.71 | 0.78–0.98 | 1.08–1.16 |
| with TLS: HAProxy, in µs | 23–27 | 76–88 | 213–245 | 559, one run |
| with TLS: the bare relay | 0.66–0.68 | 0.68–0.70 | 0.69–0.82 | 0.70, one run |
| with TLS: unary gRPC | 0.61–0.65 | 1.32–1.40 | 1.42–2.13 | 1.36, one run |
| with TLS: REST, binary | 1.55–1.71 | 1.52–1.96 | 1.75–2.20 | the dispatcher reset a connection, which then ended the run |
| with TLS: the Go client | 0.22–0.25 | 0.53–0.69 | 0.65–0.93 | |

At 128 features one core passed 0.38 GB a second by gRPC and 1.0 by the Go client, against HAProxy's 1.2 to 1.3 and the relay's 1.7 to 2.2. An idle cluster added 3.3 ms by gRPC, 3.9 by REST and 2.2 by the Go client to a call of 1.7 ms.

Those queries had no IDs, as in the earlier measurement. By default each now has its own, which the registrars must grant, as in `bench`. That changes little:

| the same, with IDs | 0 features | 32 | 128 | 300 |
| --- | --- | --- | --- | --- |
| HAProxy, in µs | 16–20 | 35–38 | 89–93 | 213–224 |
| the bare relay | 0.59–0.69 | 0.67–0.77 | 0.62–0.74 | 0.53–0.60 |
| unary gRPC | 0.70–0.85 | 2.09–2.61 | 3.28–3.62 | 3.12–3.34 |
| the Go client | 0.20–0.26 | 0.60–0.73 | 0.96–1.06 | 0.80–1.07 |
| with TLS: HAProxy, in µs | 18–22 | 76–100 | 191–258 | 412–564 |
| with TLS: the bare relay | 0.65–0.82 | 0.64–0.73 | 0.62–0.72 | 0.59–0.72 |
| with TLS: unary gRPC | 0.54–0.83 | 1.15–1.43 | 1.30–1.69 | 1.62–1.92 |
| with TLS: the Go client | 0.21–0.28 | 0.53–0.64 | 0.51–0.75 | 0.86–0.96 |

Without `--ignores-features`, that release fails at its first answer, which shows that the tool checks the scores.

## Generators

One generator's CPU for each query in `bench`, in µs, from single runs of 3 s:

| protocol | 0 features | 32 | 128 | bytes a second that leave it half idle, as now assumed |
| --- | --- | --- | --- | --- |
| the Go client's | 6 | 35 | 94 | 500 MB |
| unary gRPC | 82 | 169 | 323 | 200 MB |
| a gRPC stream | | | 307 | 200 MB |
| REST, binary | | | 222 | 300 MB |
| REST, JSON | | 980 | | 16 MB |

`bench` adds the generators for the bytes to those for the queries. Runs without features get as many as before. TLS comes out of the idle half.

## The planner

It charged 2 ns for every byte. Soon after `c447dd64`, partway through the redesign, a byte took 0.55 ns by the Go client and 1.2 by gRPC or binary REST, and 1.4, 2.3 and 2.6 with TLS. `plan/costs.go` has those plus a quarter.
JSON took 85 to 100 ns for each byte of features in two runs of `bench`, so it had been rated some ten times too high even on four cores.

- **Dispatchers and cells are always chosen for TLS.** If they followed the addresses, then `plan`, a founding controller and `bench` could each want another number. Only a running cluster's rating uses the cheaper figure, when every dispatcher is on loopback.
- **It could choose too few dispatchers,** because it chose by one formula, in which a query's size played no part, and rated by another. Ten machines for queries of 2,000 products got 3 dispatchers, and a rating of 30,379 of their 66,667.
  Now the cells are at least what the rating's formula needs: 8 dispatchers, and 63,961. `peak` is unchanged. A pool with fewer machines than it needs cells, such as `fast`, is still rated by its dispatchers.
- **A type's network caps its rate in the linear model.** Treating it as a lower speed would have been one line, but a speed also shortens the batches that fit the deadline, and could make a usable type useless.
  The dispatcher's policy doesn't know the cap, so in a mixed pool it may give such a machine more than its link carries. No network card has been measured.
