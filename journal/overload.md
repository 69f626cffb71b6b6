# One rule for a gateway that is short of CPU

**The problem.** Nobody had measured goodput past a dispatcher's CPU with wide rows, since `bench`'s callers take more CPU than the dispatcher does. So `tools/haproxy-compare --flood 1,1.5,2,4` now offers multiples of what one pinned core carries,
from lean callers that send whatever is answered, and give up after two deadlines. A *bystander* sends 100 queries a second beside them. At twice the load, 15 to 80% of the goodput was left, and at four times often none. The bystander lost as much.

The gateway had four rules for this: a controller of lag with two gains, a bounded backlog with three sizes, a second refusal for stale queries, and an estimate of each tenant's demand ([stock-floods](stock-floods.md)).

## The roofline

If a refusal takes r of an answer's CPU, a load of L leaves (1 - rL) / (1 - r) for answers. Without features an answer took 10.5 µs, `overloaded` about 6, and `unavailable` on the headers about 2.7. So no rule that answers every call can keep anything at four times the load.

## The causes

| what a trace of the turns, or a profile, showed | change |
| --- | --- |
| On one core, a front went on turning while requests came, and the dispatcher's loop waited. The cell took that for slow machines, and refused the bystander | The two [share a thread](front-threads.md), and alternate |
| A wide call was admitted on its start, and counted only once all of it had come. One turn admitted hundreds | It counts as it is admitted |
| Four of five queries were refused as `overloaded` before any was turned away | Two for each answer, which three times the rating needs |
| A refusal's headers went through HPACK's tables, and its token was hashed | Both are remembered. With no call's state built either, turning one away takes about 1.3 µs |
| A refused wide call still brought 16 KiB | It brings 4 KiB, and up to 16 only if its ID isn't sure by then |
| A stream's queue stood in its client, behind the window, where no lag shows | A stream that fills its window while some thread is full counts as behind |

## The rule

**An admitted query adds its work to its tenant's debt, and each turn of a loop writes off 1/40 of the usual deadline, by weight. A query is refused while the debts are at a quarter of the deadline, and its tenant has its share of that.**
The loop's own turns are the clock, so nothing estimates capacity. A wrong estimate of a query's work only scales the turn. The rule acts within a turn, and ends with its cause. It costs a lock for each query, and 40 bytes for each tenant in debt.

One older rule stays: an admitted query that has waited for a sixth of its deadline is shed after all, if its tenant is deep in debt.

The work of refusing is a second debt with the same rule. At its limit, the flood's HTTP/2 connections are left unread, but for one read in each deadline. Their callers then time out, which they would have anyway.

## What it came to

Queries in time, as a percentage of what the core carried, before and after. In brackets is the bystander's percentage. Each is one run of 1.5 s, in turn, on a shared AMD EPYC virtual machine whose speed varied by half within a minute. So only the large steps are sure.

| unary gRPC, features | 1 | 1.5 | 2 | 4 |
| --- | --- | --- | --- | --- |
| 0 | 57 (48), 92 (100) | 54 (92), 46 (36) | 16 (62), 34 (99) | 0 (9), see below |
| 32 | 101 (100), 101 (100) | 69 (100), 106 (100) | 73 (36), 100 (97) | 25 (87), 37 (82) |
| 128 | 99 (100), 99 (100) | 91 (96), 98 (100) | 80 (93), 72 (100) | 39 (75), 52 (100) |
| 0, TLS | 42 (41), 50 (95) | 19 (87), 41 (96) | 15 (77), 49 (96) | 0 (6), 16 (59) |
| 32, TLS | 99 (100), 96 (100) | 71 (100), 91 (100) | 35 (82), 118 (100) | 1 (26), 88 (100) |
| 128, TLS | 85 (100), 64 (100) | 63 (99), 89 (100) | 41 (67), 65 (100) | 30 (77), 49 (100) |

With features and at up to twice the load, at most 4% of the queries were refused late, where it was up to 47%. The process stayed under 240 MB.
Without TLS the senders are connections, hashed into 64 groups, so one run in eight puts the bystander in a flooder's group. That may explain the two figures of 36.

**Goodput is not kept without features,** where a refusal is dearest. At 340,000 calls a second to one core, the gateway closed a flooder's connection, which ends the measurement. An earlier run at 239,000 kept 45 (96).

## What failed, and what is left

- **We took the rule for stale queries to be needless,** and the table above was measured without it. Its few large machines hid the cost. With `peak`'s 900 small ones, late queries need short batches, whose writes make the next ones late. One dispatcher at twice its rating, by streams on eight cores,
  had 32 to 81% in time and up to 40,000 past their deadline. With the rule it had 66 to 85% and under 900, and release 0.4.0 had 84 to 95%.
- **On 32 cores, small gRPC queries still do worse than in 0.4.0, and we don't know why.** One dispatcher at three times its rating by streams had 36 to 43% in time, against 60%. `peak --scale 0.5 --protocol grpc` had 12 to 39%, against 81 to 91%.
  The hypervisor withheld about a core in our runs, and none in the release's. The callers also take 10 to 30% more CPU than the release's. On eight cores at 60,000 a second, both dispatchers' loops take the same CPU.
- Turning calls away first counted against the limit on unread replies. One turn can read 4,096 calls that their caller has cancelled, so that closed the connections of clients that did read. Only half of that limit is now used so.
- Counting every filled window as a backlog held back callers that only send in bursts, while the front was idle much of the time.
- A stream's refused messages are still read whole. At 128 features it kept 80 and 86% at 1.25 and 1.5 times the load, where it had kept 1 and 43%. Binary REST kept 10 and 91%, where it had kept 42 and 0%: once its callers close connections, it collapses. At twice the load the callers' own cores were full.
- **The Go client's wide rows** keep 28 to 38% at 1.5 times the load, since reading them is up to half of their cost. Refusing those that had waited, while the dispatcher was full, gained nothing. The client would have to keep the rows back, and that isn't built.
- In the simulator's `cpu-flood`, a refusal waits for three and a half turns of 3 ms, so 6% take over 15 ms. Sending reservations twice as often made the turns longer, and 8% late.
- With REST callers that retry three times, two dispatchers on one core kept 4,200 a second through a spike from 3,500 to 7,000, and recovered at once. Before, they kept 100, and took 4 s. From 5,000 to 10,000, **goodput still falls to nothing during the spike,** as before. With the callers on seven cores it returns 1 to 4 s after it, and on three, which they fill, it doesn't.
  A later profile of that storm had the callers' five cores about 90% busy, and 42% of the dispatchers' core in accepting connections. Goodput returned 5 s after the spike. When other work shared the dispatchers' core, it returned and was lost again.
  Without the door's limit on new connections it hadn't returned after 5 s, in four runs. A short listen queue would make refusing a connection free, but would drop the balancers' probes too, and wasn't built.

## A flood's bursts, and the burst after a stall

An independent check counted the refusals by cause, and found that one limit of debt served both cases badly.

- **A flood comes in bursts, and each filled the whole 15 ms again.** A third as many queries were admitted and then shed as overdue as were sent on. So a tenant that is shed during a flood now has 5 ms at the backend, much as in 0.4.0. That halved the overdue ones. It costs 8 bytes for each tenant.
- **A burst of over three quarters of the limit was shed as overdue, though it fitted.** In simulated time, with 30% of the CPU to spare and stalls of 20 to 40 ms, 4 to 12% was shed. Outside a flood that rule now needs the whole limit, and none is.

Each figure is the percentage in time of one run of 4 s, by `peak --scale 0.25 --pack 200 --dispatchers 1`. The builds took turns, with all roles on four cores of a busy host. A stall stops the dispatcher's process about three times a second.

| load | before | after |
| --- | --- | --- |
| streams at 80,000 a second | 20, 20, 20 | 25, 27, 34 |
| streams at 45,000, with stalls of 5 to 15 ms | 81, 90, 91 | 81, 86, 88 |
| unary calls at 22,000, with stalls of 5 to 30 ms | 76, 78, 83 | 66, 88, 93 |

So the flood gains, and with stalls any difference is within the noise. Most misses there are late answers, and not refusals. The gap to 0.4.0 on 32 cores has not been measured again.

These did not help:

- Shedding overdue queries only after 45 turns deep in debt. A flood's debt dips between its bursts, so the rule hardly acted: 6 to 26% were in time, against 13 to 38%. `overload-overdue.patch` has it, and applies to `dd1ecb71`.
- Sending on 2 ms of work in a turn, and not 1. With stalls, 60 and 85% were in time, against 90% twice.
- Refusing no stale queries and leaving no connection unread. In the flood, 19 to 24% were in time, against 14 to 25%. The smaller room alone, for all tenants, gave 24 to 30%.

## A storm that rented machines

Large queries are refused most, so 4 s of retries raised the measured mean from 244 products to 302. At 590 queries a second it took 10 s to prove that wrong, and 6 s to rent for it.
A larger mix is now rented for only while the last 6 s of queries are nearer to it than to the planned one. The rating still dips until the proof is in.

## On 32 cores, beside 0.4.0

Each cell is three runs in turn, as the percentage in time. *Half* is `peak --scale 0.5 --protocol grpc`, and *flood* is one dispatcher at three times its rating, by streams.

| commit | what had changed | half | 0.4.0 | flood | 0.4.0 |
| --- | --- | --- | --- | --- | --- |
| `dfe9834a` | the one rule, with no shedding of stale queries | 39 to 65 | 89 to 96 | 31 to 38 | 59 to 60 |
| `72a97afd` | stale queries are shed, and a full loop gives the fronts no more threads. The hypervisor withheld a core from ours only | 12 to 39 | 81 to 91 | 36 to 43 | 59 to 61 |
| `dd1ecb71` | much the same code, on a quiet host | 76 to 88 | 92 to 96 | 45 to 47 | 52 to 62 |
| `d6b3f653` | less room for a flooder's bursts. One pair, since the host starved the other two | 50 | 81 | | |

Between the first two, a trial build switched off one thing at a time. The earlier callers, no hurrying, no notice of backlogs, and a thread for each front all left *half* at 40 to 64. Two threads at most for the fronts gave 72 to 81,
and took the six dispatchers from about 10 cores to 7.9. None of the switches helped the flood. The rest of the gap is unexplained: most of it is answers that are late on the way back, while the callers take up to a core more.

[Later work](load-steps.md) found the causes of the gap in *half*. The flood was not measured again.
