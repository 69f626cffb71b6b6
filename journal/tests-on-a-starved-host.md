# Tests on a starved host

## The problem

CI failed on a host whose hypervisor withheld 30 to 47% of the CPU. In the step `race`, six tests of `oipbackend` failed, and one of the gateway's met a data race.
The tests of `oipbackend` ran a whole cluster in front of mock model servers, in real time. The servers' profile said 5 ms a batch. A cluster that finds such a server a hundred times slower refuses queries, or drops it, as it should.
Earlier mends sent a refused query again, or played a test again, if the process had stood still for 200 ms. They missed this host: with 58% withheld, the longest that a core was away in 90 s was 120 ms. It was slow, and never stalled.

## Was the refusal a bug?

One failure said that a sender had had its share of the machines, with a deadline of 20 s. That test sends 154 queries at once to two machines of one slot. The same burst in virtual time:

| each call takes | one earlier call takes longer by | refused of 154 | the burst takes |
| --- | --- | --- | --- |
| no time | 0, 0.4 or 1.5 s | 0 | 0.1 s |
| 20 ms | | 0 | 2.1 s |
| 50 ms | | 0 | 4.4 s |
| 100 ms | | 0 | 11.5 s |
| 100 ms | 0.4 s | 8 | 9.5 s |
| 200 ms | | 17 | 20.0 s |
| 400 ms | | 69 | 20.1 s |

So one stall refuses nothing. Refusals begin where a server is twenty times slower than its profile, and the burst takes half of the deadline. The failed test had run for 14 s. We changed nothing in admission.

## Options

| option | verdict |
| --- | --- |
| Longer deadlines, and slower profiles | The worker's own limits stay: 2 s for a poll, 3 s until a trial batch. Tests that count calls or crashes would still fail. |
| Send again after any refusal | It drops the assertion that nothing is refused. |
| Virtual time | Chosen. Every assertion stays, and those that a stall used to excuse now always count. |

## What it took

- Package `overlay` lets a test put its network under the Go client, by the context of `Dial`, and under the calls to a model server, by its host.
- `bubble.Threaded` runs a node's `Env.Go` on a goroutine, since a worker's calls wait.
- A start command is still a real process. It is launched from outside the bubble, and the clock stands still only while it starts or is killed.
- Virtual time stops while a goroutine waits for a `sync.Mutex`. The mocks' locks that are held for long became channels.
- A virtual socket now acknowledges what it has read when it closes, as Linux's FIN does. Without that, a worker took a crash for the close of an idle connection, and two tests counted four crashes in place of two.

153 of the package's 181 tests now run so, as do the pipelines' four with model servers, and six more of the gateway's. The helpers that resent queries or replayed tests for them are gone.
To see that they still judge, we broke the worker in five ways. Four were caught. The fifth, a `busyFor` of 0, passes the same tests in real time too.

It showed two faults of the product: see [the channels of a shared machine](bugs/a-shared-machine-kept-its-channels.md).

## The data race

A test replaced the gateway's hook for explanations on the dispatcher's loop, and a front then read it. Only a request's way through a socket ordered the two. The loops make raw system calls, which the race detector doesn't see.
On a quick host some lock happened to order them as well. The test now passes through every front after the change, as the other helpers that alter a gateway already did.
Telling the detector of each read and write would cure the whole kind, but would order almost everything in a test, and hide real races.

## The tests that stay in real time

We ran them with their cores withheld further: 15 to 40% in bursts, and all at once for up to 0.4 or 1.2 s, on top of a hypervisor that took about 58%. Three failed, once each:

| test | cause | mend |
| --- | --- | --- |
| an unacknowledged answer outlasts a partition | Of its 3 s, the server's looks took two | 9 s |
| gRPC messages of every size | Under the detector, 32 MB of gzip outlasted a limit on time | virtual time |
| a server that answers early | The caller hung up before it had begun the body | The server waits for the first byte |

Afterwards, with 15 to 20% withheld on top of the hypervisor's share, the packages of `race` passed 53 runs of 53, about four each. Those of `test` that use sockets or processes passed 129 of 129.

## What is left

- A virtual world runs its nodes in turn, which hides some races from the detector. One burst of queries by every protocol stays on real sockets for that. A shared machine has no such twin.
- A bubble is not exactly repeatable: Go's scheduler orders what happens at one instant.
- Tests of Linux's own sockets, and of the admin API, still need a host that never stands still for several seconds.
