# Rations: a flood's refusals come without their rows

**The problem.** A refusal by the Go client took a third of an answer's CPU, and [flat goodput](flat-goodput.md#the-bound) needs 0.07. A refusal is a response, so the client can't make it alone: the ID must be won.

**The decision.** A dispatcher that is over half busy, and is refusing, tells its clients how many queries a second to send with rows. The others come as a header of under 100 bytes, and take the usual path of a shed query.
So they win their IDs, count as offered load, and can be explained. The proxy has the same router, and so does the same. `go doc ./internal/serve/ration` has the law.

## The designs that lost

These ran in the simulator with CPU charged, and against the model in `ration_test.go`.

| design | result |
| --- | --- |
| The client ends its excess itself, as `unavailable` | An earlier prototype gained 60%, and broke promise 1 |
| The client sends each header first, and its rows once asked | Not built. Every answer would pay a round trip |
| A rate for each connection, from its own refusals, with kept-back work counted in the fair queue | The heaviest sender fell to 10 a second, and stayed there for 0.6 s after the flood. Its lost work kept it in debt, so its other queries were refused too |
| That, without the fair queue | Rates drifted apart by chance: one client of eight had 342 a second of 31,000 |
| One rate for all of a tenant's connections, cut by the share refused, and doubled when none is | It swung against the host's gate, with a period of 100 ms. The gate takes its rate from what was admitted, so each undershoot lowered it. 12,000 to 16,000 a second were in time, where no ration gave 18,000 |
| **One rate, steered so that a tenth more come than have lately been admitted** | Steady. After a flood, the heaviest client is free again in 60 ms |

## Each change

One simulated dispatcher, on a core of half speed, carries about 30,000 queries a second, and was offered 70,000.

| | in time, a second | bytes, a second | writes, a second |
| --- | --- | --- | --- |
| before | 16,000 to 19,000 | 135 MB | 12,100 |
| rations | 16,000 to 17,000 | 85 MB | 13,600 |
| and a full loop's refusals wait up to 10 ms to share a write, and a change of under 8% isn't sent | 19,000 to 22,000 | 100 MB | 12,100 |

We expected the bytes to matter most. But a flooded loop reads and writes each of its 32 clients in every turn, and at half speed that is half of the turn. Rations alone only shortened the turns.
The simulator also charges 1.7 µs for a query's two frames, with rows or without.

## What a kept-back query still costs

`BenchmarkKeptBackQuery` has 1.1 µs in the dispatcher, on a busy host and without sockets, against about 10 for an answer on a full core.

| part | µs |
| --- | --- |
| winning the ID: its key's SHA-256, the batch and the verdict | 0.4 |
| counting it, and its record for `explain` | 0.25 |
| checking and opening it | 0.2 |
| parsing, replying and the rest | 0.3 |

[Bundles](floods.md#three-designs-for-a-refusal) have since halved that, on the same path.

## Where rations don't reach

- Stock callers of a gateway can't be told. A gateway turns their calls away on the headers, and then leaves them unread.
- A gateway's or a relay's connection to another cell carries many tenants, and gets no ration.

## `bench overload` still fails

[Later work](floods.md) found the causes.

These ran on 32 cores. The first three play only 8 s of the step to three times the rating, with a process for each machine. The last three play it all, with the machines packed, and with other changes to the registrars and to writes.

| commit | cores withheld | rated goodput, in the worst 10 s | in time, of what wasn't refused at once | ended by clients |
| --- | --- | --- | --- | --- |
| `db748665` | 0.13, 0.06, 0.01 | 77, 68, 70% | 39, 43, 47% | 840,000; 314,000; 252,000 |
| `c3c56686` | 1.27, 0.08, 0.93 | 63, 84, 73% | 38, 54, 43% | 404,000; 104,000; 286,000 |

All six broke promises 1 and 2. Without rations the best run had 79%, so no gain is shown. Nor is one for packing, which left the workers at 7 cores.

The registrars are no longer the cause in a quiet run: 9,400 IDs had no verdict, against 400,000 and more. The host is. At `db748665`, the run's means imply that the flood filled all nine dispatchers, and about 30 of the 32 cores.
In the quiet run of `c3c56686`, 268,000 misses were trips to the machines. Goodput was back to 295,000 a second in the second after the flood.

### The helpers are not the cause, and half the scale holds

We guessed that a loop which gives its writes to other threads costs a full host more than it gives. These runs have 11 s of the flood, at `b226347a`, with under 0.04 cores withheld. Each is one run.

| scale | helpers | busy cores, over the whole run | the dispatchers' | in time in the flood, of the rating | promises |
| --- | --- | --- | --- | --- | --- |
| 0.5 | on | 9.9 | 3.4 | 104% | all kept |
| 0.5 | off | 9.1 | 3.0 | 104% | all kept |
| 1 | on | 21.8 | 8.0 | 82% | 1 and 2 broken |
| 1 | off | 21.6 | 7.2 | 80% | 1 and 2 broken |

Helpers cost the dispatchers a tenth more CPU, and change no result here. They stay for [hosts with cores to spare](a-dispatchers-cores.md#two-designs).

At full scale the plan has nine dispatchers, and at half it has six. So each reads 100,000 queries a second of the flood, against 75,000. Without helpers the nine loops were 82% busy over a run of which a third is no flood, so in the flood they are full.
More dispatchers for a flood weren't tried, and the host has few cores left for them.

`tools/pastlimit` wasn't played again with rations.
