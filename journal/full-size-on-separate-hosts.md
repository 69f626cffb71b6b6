# The full size on separate hosts, beside a control that holds

One host of 32 cores can't carry `peak` by gRPC, or much over 500,000 queries a second by the Go client, since the bench's own callers and workers fill it. The [last runs on 53 hosts](beside-the-control.md#the-full-size-on-53-hosts) had no control, since its 11 HAProxies were overloaded. That leaves three questions, which only more machines can answer.

1. At 300,000 a second, are the Go client and unary gRPC within 2 points of a control that has enough HAProxies?
2. What does the loss of a dispatcher's host cost at that load?
3. What ends first on the way to a million?

The smallest cluster for that has 52 hosts. An HAProxy carried about 20,000 calls a second through these tunnels, so the control needs 16 hosts for them. gRPC's callers need 14, the workers 18, and the control plane 4.

## The control had to be mended again

With 16 HAProxies it still had 4% in time, on 44 cores. Every caller used every HAProxy, and every HAProxy every server, so hardly two calls shared a packet, and a call cost an HAProxy 147 µs. Now each caller uses two HAProxies, and each of those three or four servers, much as a cell keeps to a few hosts. A call then takes 62 µs. **More hosts were a wrong guess:** the cost was the fan-out.

## At `ce96a12a`

The hosts are shared virtual machines with 8 cores, or 4 for controllers and registrars, joined by tunnels in user space, with TLS on every link. Their processors differ by up to a factor of two. The runs are `bench peak --duration 20s --from 5s --dispatchers 16 --pack 50`, in this order. Shares are from 5 s on. A host is *starved* if a third of the CPU that it asked for was withheld. No run had a wrong score or a second response.

| run | in time | cores busy; withheld | starved hosts | dispatchers' cores | machines computing: steady; burstable | trip in ms: median, p90, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| gRPC | 86.3% | 106; 29 | 10 | 15.8 | 84%; 68% | 4, 8, 16 |
| Go client | 98.4% | 66; 22 | 12 | 7.7 | 97%; 76% | 4, 7.5, 17 |
| control | 69.5% | 123; 60 | 22 | 18.1 | | |
| gRPC | 56.9% | 114; 54 | 17 | 19.0 | 65%; 48% | 8, 16, 64 |
| Go client | 96.3% | 71; 34 | 16 | 8.6 | 91%; 78% | 4.8, 9.5, 24 |
| control | 91.8% | 129; 39 | 8 | 19.1 | | |
| gRPC | 80.5% | 114; 43 | 17 | 17.0 | 76%; 65% | 8, 16, 48 |
| Go client, 600,000 a second | 62.5% | 93; 49 | 19 | 12.7 | 70%; 43% | 6.5, 19, 60 |
| Go client, a million, 32 dispatchers | 38.9% | 105; 44 | 16 | 17.1 | 55%; 7% | 7, 20, 76 |
| Go client, 40 s; a dispatcher's host loses power at 20 s | 96.2% | 69; 31 | 18 | 7.8 | 86%; 77% | 4.8, 9.5, 27 |

The runs by gRPC and those past the peak were invalid, for their hosts' stalls. Every run broke promises 1 and 2.

- **The Go client beats the control. gRPC is 11 to 13 points behind it.** Most of gRPC's misses are refusals, made while a quarter of the machines' time is unused and the loops are half idle.
- **The lost host cost about 4 points for one second,** which is the size of these hosts' own swings. No query went unanswered.
- **What ends first is the cells' view of their machines, and not any role's CPU.** At 600,000 a second, 4,770 of 7,500 machines counted as healthy after 6 s, with the loops 60% busy. At a million, 4,587 of 12,537 did after 3 s. The registrars are next: at a million their loops were 83% busy, and a tenth of the queries got no ID in time.

## At `db7215f5`

These are other hosts, and calmer ones, so the two tables don't show a gain by themselves. Two changes came from the first: [parking no longer outlasts a shortage](bugs/stalls-kept-machines-parked.md), and [a long turn passes no queries on](bugs/long-turns-passed-queries-on.md). The three stacks took turns.

| run | in time | cores withheld | dispatchers' cores | machines computing: steady; burstable |
| --- | --- | --- | --- | --- |
| control | 99.1, 94.8, 99.3% | 29, 25, 26 | 19 | |
| gRPC | 94.7, 96.0, 96.8% | 25, 14, 23 | 14 to 15 | 88 to 96%; 78% |
| Go client | 98.8, 99.5, 98.5% | 15, 8, 17 | 6 to 7 | 97 to 98%; 76% |
| Go client, 600,000 a second | 86.7% | 30 | 14 | 84%; 71% |
| Go client, a million, 32 dispatchers | 65.4% | 38 | 17 | 77%; 34% |

The last run by gRPC and the million were invalid, for their hosts' stalls. No score was wrong, and no ID had two responses. The Go client's best run kept promise 2, and broke only `1.local-outcome`, for 6 queries of 6 million. The others broke promises 1 and 2. The lost host wasn't played again.

## What stands in the way

- **Every promise:** the hosts. The slowest trips take 76 to 192 ms, and a client must end a query at twice its deadline.
- **gRPC within 2 points:** its median is 3.1 behind, and the Go client's 0.3. Half of gRPC's misses are now late answers, and refusals are a tenth to nearly half. It spends 48 ms of the deadline at the median, where the control's servers take a fixed 30, so it has less left for a stall.
- **A million:** about 690,000 a second are in time. Half of the machines still ceased to count as healthy, with the loops 52% busy, and why wasn't found. The three registrars' loops were 80% busy, and 8% of the queries got no ID in time.
