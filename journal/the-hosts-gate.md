# The host's gate

**The problem.** A gateway shed queries by constants that said how long our code takes. They put a `market` query at 25 µs, and it takes 80 to 100. So the permitted backlog of 15 ms was a whole deadline, and past its CPU a dispatcher admitted queries that then expired.
Three debts, a flood state and a limit on each turn's sending overlapped ([overload](overload.md)), and the Go client's queries passed none of them.

**The decision.** Each loop has one `hostgate.Gate`, which measures the loop's time at work through its `node.Env`. The package's comment states the law. A stock query passes its front's gate and the main loop's, and any other query the main loop's.
[flat-goodput](flat-goodput.md) has what that gains on real processes.

## The laws that lost

These ran against the model of a loop in `gate_test.go`, which pays half of a query's cost at once, and half 30 to 45 ms later. Shares are of what the loop carries.

| law | result |
| --- | --- |
| Each turn writes off a fixed time, as before, but at the measured cost | It swings. The rate goes as 1 / the turn's length, and half of the cost comes ten turns later. Turns went from 2 to 30 ms, and 0.80 was left where 0.96 was possible |
| The same, with `busy` forced to 1 at each refusal | It still swings. In the simulator it was also slower to open: 28,000 in the first second, against 42,000 |
| A rate, corrected by (target / turn)^gain, with refusals outside it | Steady, but turns grow without end at 2.7 times the load, since nothing pays for the refusals |
| That, with the refusals paid first from one pot | A tenant within its share lost 8% to another's wide refusals |
| **That, with refusals on the flooder's own account** | At least 92% of what is possible, on 40 seeds. A gain of 0.3 or 0.4 swings again on one or two of them, so it is 0.2 |

We first cut a long turn's time to 25 ms, to ignore pauses, and kept all of its work. Long turns then looked cheap, and fed themselves.

## What was switched off

Each figure is thousands in time each second, in the simulator, as the mean of two seeds. One dispatcher has one core at half speed. The limit is about 14 by gRPC, 30 by the Go client, and 4.5 for `market`. A `!` says that promise 1 broke.
The target for a turn was then 4 ms.

| off | gRPC at 1.5 times | at 2.5 | streams, 34 offered | Go client at 1.5 | at 2.5 | `market` at 1.5 | at 2.5 | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the old gateway (one seed) | 2.2 | 0.0! | 18.3 | 19.6! | 21.6 | 4.5 | 0.4! | |
| nothing | 15.4 | 2.3! | 24.8 | 25.2 | 12.5 | 3.9 | 2.3! | |
| the gate | 0.3! | 0.4! | 20.1! | 25.5 | 21.4! | 0.0! | 0.0! | kept |
| fewer heartbeats for idle machines | 12.8 | 1.1! | 23.7 | 22.7 | 6.7 | 3.7 | 1.9! | kept |
| leaving connections unread | 15.4 | 4.1 | 24.7 | 25.2 | 12.5 | 3.9 | 2.4 | it harms here, so it now starts at three quarters of a share, and not half. The model needs it from 4 times on |
| refusing a backlogged connection | 15.4 | 1.5! | 24.8 | 25.2 | 12.5 | 3.9 | 2.3 | kept: nothing else sees a queue in the client |
| turning calls away on their headers | 15.4 | 2.6! | 24.8 | 25.2 | 12.5 | 3.9 | 2.3! | kept: the simulator charges the same for it, but it takes about 5 µs against 11 |
| the lower limit for a standing queue | 15.3 | 3.9! | 24.7 | 25.0 | 12.8 | 3.9 | 2.4 | no gain here. Every real run had it, so it stays until one is played without |
| pacing what a turn sends | 15.4 | 1.7! | 24.8 | 25.2 | 12.5 | 3.9 | 2.3 | kept for bursts of patient queries, and now by the clock |
| the cell's refusal of stale queries | 15.4 | 2.6! | 24.8 | 25.2 | 12.7 | 3.9 | 2.3! | kept: it is for the machines' hosts, which have CPU to spare here |
| a wider margin while shedding | 15.3 | 2.5! | 25.2 | 25.2 | 12.5 | 3.9 | 2.4 | **deleted** |
| holding refusals to share a write | 15.4 | 2.3! | 24.8 | 25.1 | 12.9 | 3.9 | 2.3! | **deleted** |

`the-hosts-gate-lost.patch` has the last two, and applies to `40776a45`. The old debts and flood state are in `7b7934f4`, as `shed.go`, `standing.go`, `work.go` and `debt/` of the gateway.

The door, the overhead's accounts, priorities and the decoders' turns were **not** switched off, since no simulated caller opens storms of connections, wastes frames, or pays for decoding. They stay as they were.
So the overhead's estimates, in `gateway/overhead.go`, `decoding.go` and `httploop/work.go`, are still constants of time.

| | before | after |
| --- | --- | --- |
| books of debt | three, with three rules for writing off, and a flood state | one for each loop, with one rule |
| rules that a query has waited too long, in the gateway and `dispatch/limit.go` | 3 | 1, `hostgate.Overdue` |
| places that refuse for want of CPU, with the door and the overhead left out | 6: the front's debt, the backend's, a stale connection, an overdue job, the headers, the cell | 6: a gate, the Go client's call of it, a backlogged connection, an overdue job, the headers, the cell |
| constants that say how long a query takes | 8 | 0, and 3 ratios between kinds of work |
| constants of `gateway` and `hostgate` | 147 | 132 + 19 |

So there are no fewer constants. What went is their dependence on the host's speed.

## A flooding tenant has no least turn

The gate wrote off at least 16 queries' work in each turn, whatever it had measured. That is 6,700 a second, or 27,000 refusals. A slow or starved host does less, so there the gate never left a flood unread, and turns took 8 to 30 ms in place of 2.4.
A tenant whose queue stands now gets what has been measured, and stays so while its calls are refused by any rule. The others keep the floor.

These are the shares of a quiet tenant's 400 queries a second that were in time, in single simulated runs of 6 s. A tenant of weight 0 sent 12,000 to 14,000 a second from 1 s on.

| dispatchers, of one core each | the flood came by | before | no floor for any standing queue | and any refusal keeps it standing | **that, for tenants only** |
| --- | --- | --- | --- | --- | --- |
| one, 4 times as slow | unary gRPC | 67% | 77% | 98% | **98%** |
| two, 6 times | unary gRPC | 35% | 98% | 98% | **98%** |
| one, 10 times, with deadlines of 200 ms | unary gRPC | 58% | 86% | 89% | **89%** |
| the same | a stream | 77% | 86% | 94% | **94%** |
| the same | the Go client | 96% | 54% | 54% | **96%** |

The last host had 56 to 81% in time in its first second, before any flood. The flooder pays: left unread, most of its calls time out, where they were turned away.

Two other guesses gained nothing, and were dropped: counting a pause between turns as work while a queue stands (58 and 61% on frozen hosts), and sparing a calm tenant the cell's refusal of stale queries (67% fell to 57%).

**Two cases are left.**

- A flood by HTTP/1.1 leaves 18%. Its client opens a connection for each call that waits, and the door must judge those by their host, before any token. In the simulator both tenants share one.
- With dispatchers that are frozen 43% of the time, 58% are left by unary gRPC, and 88% by a stream. With the stream the loops weren't full. The flood fills the machines, whose longer batches leave no margin for a stall.

## What a dispatcher carries

A dispatcher reports capacity = rate / busy², and its weight is the lesser of that and its machines' capacity. Refusals no longer lower the weight. With one of two dispatchers three times as slow, 66% were in time without that bound, and 99% or more with it, from 4 s after the change.

The square fits three real figures for `market`: 750 a second at 0.28 cores gives 9,500, and 2,500 at 0.52 gives 9,200, for a true 10,000. In the simulator it is 1.0 to 1.3 times the limit from 46% busy on, where batches and writes dominate.
It is up to 3 times too high at half load where the cost of each query dominates, and a host that is twice as slow can read as four times. It is exact only for a full loop. So it bounds the weight only from 50% busy on, and a slow host with a light load keeps its weight.

A dispatcher whose CPU bounds its cell tells the others that it can take no machines, so none ejects itself onto full loops. A slow one [leaves](starved-dispatchers.md#a-host-that-is-slow-and-stock-callers) if the others have room.
