# Limits on what comes in

**Problem.** The gateway limited a message to 32 MiB and all bodies to 256 MiB, but gRPC decoded a message before the gateway
counted it. A catalog was limited to 4 MiB, but parsing it wasn't linear. One request, on the first release:

| request | time | peak resident memory | now |
| --- | --- | --- | --- |
| gRPC, 32 MiB of empty tensors | 5.8 s | 1,638 MiB | 0.2 s, 119 MiB |
| gRPC, 32 MiB of one-byte varints | 0.4 s | 350 MiB | 0.2 s, 136 MiB |
| REST, 32 MiB of `null` outputs | 4.3 s | 836 MiB | refused as the first is |
| a catalog of 60,000 keys | 2.4 s | 221 MiB | 0.15 s, 57 MiB |

`go test ./e2e -v -run MemoryCap` prints the present figures. A dispatcher starts with about 110 MiB, which it has warmed.

## gRPC

| option | why not, or why |
| --- | --- |
| a codec that counts before it decodes | grpc-go has buffered and decompressed the message by then, on each of 1,024 streams of 4,096 connections |
| gRPC through `net/http`, by `ServeHTTP` | grpc-go calls it experimental, and it would replace the faster transport. Not built |
| count bytes on the connection | to know when they are freed takes a second HTTP/2 parser, for both directions. Not built |
| **read the call's bytes ourselves** | one meter serves REST and gRPC. Other methods keep the library's path, with messages of 4 KiB |

The last uses three exported methods of an internal type of grpc-go (`rawStream` in `gateway/receive.go`). `go.mod` pins the version,
and every gRPC test fails if they change. `BenchmarkThroughput` showed no cost above its noise: 8,093 queries a CPU second before and 8,829
after, and with TLS 7,978 and 7,879 (single runs on a busy host).

A body that has arrived is *weighed*: its numbers and fields are counted, without allocating. One with more than any query has is
invalid. For the others, the memory that decoding will take is admitted first.

Three more ways to hold memory turned up, none through a body: calls themselves, a stream's unread window, and unary answers, which
grpc-go keeps after the handler has returned. They share a second budget. The window sets a trade: at 256 KiB a stream carries 32 MB a
second over a round trip of 8 ms, and 700 streams fit. At 64 KiB it would be a quarter of the first, and 2,500.

**A wrong guess:** that budgets of 512 MiB would keep the process near that. Bodies alone took it past 900 MiB, since buffers double as
they grow and the collector lets garbage match what is live. So the dispatcher sets Go's soft memory limit, to 1 GiB.

## YAML

The first plan was to count keys before parsing. Trying 41 shapes of input showed that goccy/go-yaml is quadratic in too many ways
for that, one of them in its lexer.

| input | goccy, 256 KiB | go.yaml.in v3, 1 MiB | v4, 1 MiB |
| --- | --- | --- | --- |
| keys | 1.6 s, 3.0 GB allocated | 0.2 s, 58 MB | 0.2 s, 56 MB |
| documents | 3.9 s, 7.5 GB | 0.03 s, 8 MB | 0.01 s, 6 MB |
| `<<<<…` | 31 s | 0.05 s | 0.03 s |
| `[{a},{a},…]` | 4.0 s, 176 MB | 0.6 s, 268 MB | 0.7 s, 1.1 GB |

Version 3 is leaner, but refused files that the first release read (`\/` in JSON, `?` in a bracketed name, a dot in an anchor), and its
errors have no exact line. Version 4 holds all the tokens of a bracketed list, so tokens are counted first. One form is lost with
either: a character written as a pair of `\u` surrogates.

A linear parser isn't enough, because readers follow aliases and open the files that they name. Both are bounded by what they expand to.

## Sizes files

The first release read the first two columns unless a header had both `products` and `weight`. Requiring both names would be the
simplest rule, and would break files that its manual allowed. So a name wins, then a synonym, and the first two columns are the
answer only where nothing in the header speaks against them. Anything else is refused, with the two names to write.
