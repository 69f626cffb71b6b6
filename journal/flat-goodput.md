# Goodput past a dispatcher's CPU

**The aim** was to keep 0.85 of a dispatcher's limit at up to three times that load. **It is not met.** The limits rose, and floods leave more queries in time than they did, but their share of the new limits is 0.5 to 0.7.

These are `tools/pastlimit`'s steps on real processes, with one core and TLS, on a virtual machine with 32 AMD EPYC cores. Each is one run, and runs differ by a third.

| load | limit at `ad381864` | share left | limit now | share left | in time at each step past it, in thousands |
| --- | --- | --- | --- | --- | --- |
| `market` | 7,500 | 0.54 | 9,400 | 0.70 | 10.6, 9.3, 7.6, 6.6 |
| `peak-grpc` | 21,000 | 0.63 | 25,900 | 0.49 | 24.9, 25.4, 12.7, 16.8 |
| `peak` | 37,000 | 0.91 | 88,100 | 0.62 | 94.4, 96.8, 72.2, 54.7 |

The two sets of runs were not played alternately, and other changes lie between them.

## The bound

If a refusal takes r of an answer's CPU, a load of L times the limit leaves (1 − rL) / (1 − r). So 0.85 at L = 3 needs r ≤ 0.07.

| from the cores that those floods used | answer | `overloaded` | `unavailable`, on the headers |
| --- | --- | --- | --- |
| small gRPC queries | 22 µs | 11 µs | 5 µs |
| the Go client | 9 µs | 3 µs | |

A profile of refusals has no peak: decrypting, headers, the reservation and the write each take a tenth to a fifth. So no rule of admission can meet the aim while every query is read and answered. The caller would have to keep refused rows back, and send only their IDs. [Rations](rations.md) do that for the Go client and the proxy.

## Each change

| change | gain |
| --- | --- |
| [The gate](the-hosts-gate.md) | In the simulator, gRPC at 1.5 times the limit keeps 15,400 a second, against 300 without it |
| Idle machines get one heartbeat a second while the loop is over 40% busy | With no load at all, 2,600 machines took half of a core. The simulated limit of `peak` went from 58,000 to 91,000. An idle machine then notices a frozen dispatcher up to a second later |
| Each machine has its own phase for those | Without it they came together once a second, and 91,000 offered left 22,000 in time, against 90,900 |
| Parking works out each machine's strength once | The sort took 8% of a full dispatcher's profile, in one piece at each review |
| No timing frame with a full loop's refusal, and short turns while it refuses | In `cpu-flood` the other tenant keeps its 99%, where it had 21%. Only `bench` and `sim` send that frame, so their reports count such refusals under `backlog` |
| A busy registrar spaces its turns by 1 ms | Not shown. `bench overload` was no better |

## What failed

- **Longer turns.** The simulator prefers them, since its cores never waver: by the Go client at 2.5 times, a target of 8 ms left 17,700 a second, and 4 ms left 7,200. Real cores prefer short ones. These are thousands in time, from single runs:

  | target | gRPC, 42,700 offered | 66,800 | Go client, 114,000 | 179,000 | `market`, 24,000 |
  | --- | --- | --- | --- | --- | --- |
  | 4 ms × (1 + the refusals' share) | 36 | | 44 | 39 | |
  | 4 ms | 35 | 18 | 97 | 66 | 4.4 |
  | **2.4 ms** | 29 | 28 | 97 | 87 | 5.9 |
  | 2.4 ms, and collecting garbage on further threads | 30 | 16 | 61 | 57 | 4.4 |

  Short turns have a cost where a turn's fixed work is large. One full cell of `many-models` on slow cores has 78% in time with the gate, and 87% without.
- **Not hurrying the registrars for refusals.** Batches of 8 ms gain 2 to 3% in a mild flood. But with 16 ms, 69% of the Go client's queries that weren't refused at once were in time, where hurrying keeps 99%.
- **One threshold for a stale query,** at first. The cell's was a tenth of the deadline, and a sixth took `parking-flood` from 21% of its rated goodput to 12%. Adding the queueing that the cell measures left 29%, but [was taken back](bugs/a-longer-path-was-taken-for-a-wait.md).

## What is left

- Near the limit, real runs lose whole seconds to stalls of a deadline or more, at 75 to 90% of a core. We guessed at the collector, and the last row above doesn't bear that out.
- `bench overload` still broke promises 1 and 2 in three runs of three, with 79% of the rated goodput at best. The gate made 5 to 11% of its refusals. The other misses are mostly IDs without a verdict in time, and queries that the client ended.
- `bench market-short --scale 0.1` fell to 20,000 full answers a second in its surge, in one run. The cause was not looked for.
- The proxy has the gate, since it is a gateway, but no flood of it was timed. The Go client has none of its own.
- One later try of `tools/pastlimit --tls bench peak`, at `bfff9188`, was stopped after four steps, since about 3 cores were withheld throughout. It had 37,457 in time of 37,500, and 36,224 of 46,875. It gives no limit and no share.
