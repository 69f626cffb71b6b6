# The gateway and stock callers in virtual time

## The problem

The simulator had no gateway. A scenario with `protocol: grpc` was planned for gRPC, and then played by the Go client.
So the gateway's 17 ways to refuse a query, and all of xDS, had only ever been tuned by hand on real processes.
The gateway's tests paid for it too. Two of them slept for two minutes each, and several replayed themselves up to 20 times if the host had stalled.

Four things kept the gateway out of the simulator: the wall clock, its own goroutines and loops, Linux's sockets, and maps whose order decided what was written.

## The design

| part | on a real host | in virtual time |
| --- | --- | --- |
| clock, loops, goroutines, listeners | `process.OS` | `kernel.Process` |
| TCP | Linux | `kernel.Conn` |
| `httploop`, the gateway, the xDS server | the same code | the same code |
| building requests, checking answers, REST's balancer | `lab/stock` | the same code |
| the gRPC library | grpc-go | `grpcgo`, a model. Tests use grpc-go itself, through `bubble` |

No rule of the gateway changed. Its real path costs the same, within the noise of a shared host.
These are `BenchmarkThroughput`'s queries for each CPU second, from three alternating runs:

| | before | after |
| --- | --- | --- |
| gRPC | 31,000 to 43,300 | 32,800 to 39,900 |
| binary REST | 21,700 to 23,800 | 19,600 to 24,500 |

### Blocking code

The gateway blocks in its accept loops, its queues for decoders and encoders, its inquiries, and its stop.

| option | verdict |
| --- | --- |
| Rewrite each as callbacks | Not built. It would have changed the real path of the fair queue and of large answers, just before they are measured |
| Run the work at once, as `virtual.Node.Go` does | Not built. Work that waits for its loop would deadlock |
| Goroutines on a real host, and coroutines (`iter.Pull`) in virtual time, that block only on a `Signal` | Chosen. The code kept its shape |

Only grpc-go's health `Watch` had to be rewritten, because it blocks on a channel of its own. A test now forbids `go` statements and `time.Now` in these packages.
Times stayed `time.Time`, which made the change mechanical. The cost is that a virtual gateway can't tell its wall clock from its monotonic one, so its check for a suspended host runs only in a unit test.

### TCP

The gateway's safety rests on what the kernel does while the process doesn't run. It completes connections, stamps bytes, acknowledges them, and on a reset drops what is unsent.
So each process has a second node, its kernel, which is never paused and outlives a kill. Segments are frames on an ordinary virtual connection, and so get lanes, partitions, delay and zones with no new code.

A virtual link loses nothing, but a reset socket never sends its bytes again. So a receiver takes back the segments that reach it at the same instant as a later reset.
Without that, an answer that the gateway has dropped would arrive after a partition, and look like a second response.

`linux_test.go` runs the same tests on real sockets and on these. It found that a close with unread bytes sent a FIN before its reset.

### gRPC callers

| option | verdict |
| --- | --- |
| grpc-go in a `testing/synctest` bubble | Used for tests. Go's scheduler orders its goroutines, so a seed doesn't give one run, and it can't be spread over lanes |
| A model that calls the gateway's handlers | Not built. It would skip `httploop`, where flow control refuses large calls and pings date requests |
| A model that speaks HTTP/2 and xDS | Chosen |

`TestTheModelMeetsEachFaultAsTheLibraryDoes` plays the library and the model through eight faults, and compares where each 200 ms of calls ended. These are calls that timed out, of 100 in each step:

| fault | grpc-go | model |
| --- | --- | --- |
| the xDS server freezes | 46, 57, 32, 0 | 48, 48, 28, 0 |
| the other gateway freezes | 28, 0 | 38, 0 |
| the other gateway is cut off from callers | 64, 55, 29, 0 | 52, 52, 25, 0 |

The model lacks grpc-go 1.86's double count of ejections, and fallback between xDS servers. That comparison has two gateways, no zones, and no overload, and it makes only unary calls.

### Queries with only a size

Most simulated Go clients' queries are hollow: a count, with no bytes. A gateway must parse a real request, and its limits count real bytes.
So a stock caller sends a hollow query at full size, as zeros. TCP stores a run of zeros as a count, and a worker doesn't score such rows.

Hollowing the rows again behind the gateway would need two hooks in the product. A profile of `market-short` put copying and clearing at 19% of the time, so that wasn't built.
15 s of it at a twentieth of its scale took 35 s by gRPC and 16 s by the Go client, on one busy core. The rest of the profile is flat.
Wide rows are the exception: 40 s of `wide-rows` at a tenth took 330 s on a crowded host. If such scenarios are needed for many seeds, those hooks are the next step.

Real bytes exposed [a use of memory](bugs/simulator-keeps-large-buffers.md) that hollow rows had hidden.

### The tests

Rewriting each test as events would have replaced its client, and with it half of what the test shows.
Package `bubble` instead runs a virtual world on `testing/synctest`'s clock, and gives the test `net.Conn`s into it. A test keeps its real net/http or grpc-go client, its sleeps and its assertions, and gains one line.

82 of the gateway's 203 tests now run that way, in about 20 s of CPU together. The two longest took 124 s and 121 s, and nine more took over 13 s each.
Those that stay on real sockets judge order and counts, but for these:

| test | why it needs real time |
| --- | --- |
| the two on lost packets | They are about Linux's own retransmission |
| `LargeJSONAnswersThatCannotBeginWithinTwoDeadlinesAreRefused` | Encoding takes no virtual time |
| `KnownIssueCallsThatQueueBehindAPausedGatewayGetNoLatePrediction` | It passed in virtual time, where the gateway reads 20,000 calls at no cost |
| `AStopWaitsForASlowReader` | It failed in virtual time, where all 50 answers are in the socket ahead of the GOAWAY. On Linux the stop went on after 25 to 33 |
| those on the listener's backlog | They test the adapter to Linux, and sleep only to make a connection old |
| `PredictionsThatCannotBeEncodedAreTakenOffLaterSummaries` | It needs a real model server. It is the last that replays itself after a stall |

### Checking the move

Each moved test was compared with its text at `ad381864`. None lost an assertion, or had a limit or a sleep relaxed.
Then the same faults were planted in both versions of the product, one at a time, and both versions of the tests were run.

| planted fault | caught in real time | in virtual time |
| --- | --- | --- |
| any answer to a ping makes a connection new; an HTTP/1.1 request is dated by its arrival; a date overrides its connection | all three | all three |
| an ID is released once its answer is written; a lapsed answer is never dropped; or not on waking | all three | all three |
| a shed query's date is ignored; a flood is never turned away | both | both |
| no answer on a stream waits; none passes a longer deadline | both | both |
| a stop doesn't wait for balancers | yes | yes |
| a stop doesn't retire HTTP/1.1 connections early | no | no, until its test got an upper bound |
| failed calls, or cancelled ones, aren't reported to xDS | both | both |

What the move did lose was the gateway on top of Linux's sockets. With `netloop.Raw` taking a half-closed connection for a broken one, the old tests failed, and none of
`httploop`'s or the kernel's did. Nor did those notice a `Closed` that is always true, which releases every ID at once, or a lost `ResetOnClose` or `Unread`.
`delivery_test.go` and `linux_test.go` now catch all four, on both kernels. They judge only the order of events.

The moved tests, without the known issues, then passed 15 runs on four cores, 10 with `GOMAXPROCS=1` and 4 under the race detector, on a crowded host.

## What the first runs showed

These were made while CPU was still free.

**Random fault schedules.** `LARKSPUR_SIM_PROTOCOL` plays any of them by a stock protocol. Half of each row had one fault at a time, and half were storms.

| protocol | schedules | broke `1.local-outcome` | broke any other clause that the test judges |
| --- | --- | --- | --- |
| gRPC | 60 | 14 | 0 |
| gRPC stream | 30 | 9 | 0 |
| binary REST | 30 | 7 | 0 |

No run gave a wrong answer or a second response. All but one of those breaks follow a dispatcher's pause or partition, and last about 0.1 to 0.35 s past the 250 ms that promise 1 allows.
By gRPC that is mostly the known time that a library takes to eject a gateway. By REST the cause wasn't traced. The likely one is that a small pool has one cell, so no gateway is ready for a moment, and the balancer then tries them all.

One gRPC schedule showed something new. An xDS server that had lost its only cell wasn't ready, and so sent its callers to the frozen gateway alone.
They opened a new connection to it, and all their calls waited for that. grpc-go does the same: `KnownIssueAServerThatIsNotReadySendsNoCallerToAFrozenGateway`.

**`market-short` at a tenth, by gRPC,** answered 99.01% in its worst 10 s, and broke only `2.shorten-first`, in the surge. Its worst model had 77.6%.
With [CPU charged](simulated-cpu.md) on cores of each process's own, it answered 99.04%, and its worst model 83.5%. Those runs took 10 and 23 minutes on four busy cores.
So the gateway's rules alone don't explain why real processes, which share a host's cores, answer 46 to 65% there.

**`market` at a tenth** played 648 of its 660 s, and was then stopped for its memory. It has no verdict yet.

## Wrong guesses

- That `Hurry` would be harmless in tests with no CPU. Two of the forwarder's tests use a pace to stand for a turn's length, and failed once virtual nodes could be hurried.
- That the simulator's time would go into copying zeros. It is a fifth.
