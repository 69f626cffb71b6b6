# What the fixes since `c2b517d` cost

Each comparison ran the two commits in turn, on a 32-core virtual machine with no other work. The fixes were measured together, so nothing here says which one costs what.
[Performance](../docs/performance.md#on-one-host) has the latest runs. The pool's price and the share in time are unchanged, and the dispatchers took 17% more CPU at the peak, until [that was traced](bugs/idle-fronts.md).

## An earlier set at the peak

`bench peak --duration 20s`, with no run to warm the host up. Both commits broke promises 1 and 2 in their first run, in which the virtual CPUs waited longest for the host's.

| run | commit | the CPUs' wait | worst 10 s | $ a billion | dispatchers' cores |
| --- | --- | --- | --- | --- | --- |
| 1 | `c2b517d` | 87 s | about 92% over the run | | |
| 1 | `4d3d9a5` | 48 s | about 98% over the run | | |
| 2 | `c2b517d` | 10 s | 99.943% | 499.52 | 3.99 |
| 2 | `4d3d9a5` | 4 s | 99.981% | 498.85 | 4.68 |
| 3 | `c2b517d` | 0.5 s | 99.999% | 497.98 | 3.79 |
| 3 | `4d3d9a5` | 1 s | 99.988% | 498.80 | 4.45 |

## Stock floods

`bench peak --scale 0.25 --pack 200 --dispatchers 1 --protocol P --rated 3 --duration 8s`, three runs each. The figures are the shares in time. The cause of the fall wasn't found.

| P | `c2b517d` | `3db0eac` |
| --- | --- | --- |
| `grpc-stream` | 59 to 62% | 61 to 62% |
| `grpc` | 59 to 62% | 50 to 58% |
| `rest-binary` | 66 to 72% | 59 to 60% |

## Queries that go whole

Without `per_row`, each query pays a call's fixed time. `plan` on the reference catalog, at 30,000 queries a second, then gives $565 a billion. No real model was run both ways.

## Not measured

- The CPU that `net/http` adds to a worker that calls its model server by REST.
- Availability: nothing is rented for 5 minutes after a restore on EC2, and a graceful stop can take over 2 minutes.

## After the fixes to held answers, tenants and the rating

On a quiet host of 32 cores, three runs each, in turn with `c2b517d`. The fixes were measured together.

| run | commit | result | `c2b517d` |
| --- | --- | --- | --- |
| `peak --duration 20s` | `13aec04` | 99.919, 99.980 and 99.998%, for $499.78, $498.07 and $498.77 | 99.986, 99.999 and 99.999%, for $498.93, $497.98 and $497.93 |
| `overload` | `9d4ae32` | Each broke `2.shedding` in one window, with 96.7, 98.3 and 98.6%, on 5.6 to 5.8 dispatcher cores | Two kept every promise, on 4.5 and 4.6 cores. One was invalid, with 2.1 cores withheld |
| `overload`, not in turn | `13aec04` | One kept every promise. Two, with 0.1 and 0.6 cores withheld, fell to about 66% in one clause | |
| `faults`, not in turn | `13aec04` | Each broke only `1.local-outcome`, for 114 to 420 queries, as the cut from the workers healed | One run, on a starved host, which shows nothing |

The dispatchers' extra CPU came from [idle fronts](bugs/idle-fronts.md), and `overload` failed by [slow refusals](bugs/slow-refusals.md).

## After the fixes to refusals and heals

On the same kind of host, three runs each. Cores that the hypervisor withheld are in brackets. `overload` offers more than the rating, so only its verdicts are given.

| run | commit | result | `c2b517d`, in turn |
| --- | --- | --- | --- |
| `overload` | `e61a05b2` | Each kept every promise, on 4.18, 4.33 and 4.10 dispatcher cores | One broke `2.shedding`, with 96.6% (0.4). One gave no result, and its error wasn't kept. One broke promises 1 and 2 (0.3) |
| `faults --duration 90s` | `e61a05b2` | 99.854, 99.889 and 99.845%. The first broke `1.local-outcome` for 709 queries, and promise 2, at the heal | 99.927, 99.746 (0.3) and 99.949%. The second broke promises 1 and 2, before the cut |
| the same, not in turn | with the [fix to heals](bugs/every-cell-dials-every-other.md) | 99.828 (0.2), 99.918 (0.3) and 99.931%. Each kept every promise | |
| `overload`, not in turn | the same | Each kept every promise, on 4.22, 4.05 and 4.41 dispatcher cores | |
| `reclaim --duration 160s` | the same | 99.974, 99.989 and 99.992%, for $529.68, $529.05 and $532.98. Each kept every promise | 99.924, 99.955 and 99.954%, for $541.48, $528.09 and $528.11. The first broke `1.local-outcome`, for 699 queries |

In the first two rows the CPUs waited 19 to 27 s for the host's during `c2b517d`'s runs, and 2 to 4 s during the others. So those rows don't show that either commit is the better.

## The peak, three more sets

`bench peak --duration 20s`, in turn with `c2b517d`. Every run kept every promise. The last set, at `b211ab1d`, is in [Performance](../docs/performance.md#on-one-host).

| commit | in time | $ a billion | dispatchers' cores |
| --- | --- | --- | --- |
| `3944927d` | 99.999, 99.991 and 99.996% | 498.61, 498.86 and 498.84 | 3.55, 3.60 and 3.65 |
| `c2b517d` | 99.995, 99.999 and 99.999% | 497.95, 497.98 and 497.98 | 3.87, 3.85 and 3.98 |
| `d699b106` | 99.974, 99.999 and 99.999% | 498.10, 498.78 and 498.72 | 3.45, 3.56 and 3.51 |
| `c2b517d` | 99.997, 99.999 and 99.990% | 497.94, 497.93 and 497.97 | 3.83, 3.83 and 3.86 |

By gRPC on 8 cores, those two commits broke promise 2 in five runs of six, with 84 to 98.6% in time, since they had [six dispatchers](bugs/six-cells-for-stock-callers.md).

## Faults at full scale

`faults`, `reclaim --duration 160s` and `overload` had three runs each at `b211ab1d`, not in turn with another commit. [Performance](../docs/performance.md#on-one-host) has the valid ones.

In the first round the CPUs waited 199 s for the host's, against 20 and 3 s in the others. The load generator fell behind in `faults` (94.1% in time) and `reclaim` (99.4%), so both were invalid. Both also reported `4.orphan` for the first pool before time 0, for 17 and 33 s. That wasn't traced. A guess is that the starved benchmark saw the version late.

## With the registrars' folders

`bench peak --duration 20s` at `b8ccdabd`, in turn with `6f59a2f6`, on a host of 32 cores. All three timed runs of each kept every promise.
A whole run took 509, 526 and 531 s of the host's CPU, against 486, 500 and 525 s.

In the untimed first round the CPUs waited 81 s for the host's at `b8ccdabd`, which had 94.5% in time. They waited 33 s at `6f59a2f6`, which kept every promise.

At `06d817ba`, three runs each, in turn:

| `bench` | `06d817ba` | `6f59a2f6` |
| --- | --- | --- |
| `peak --duration 20s` | Each kept every promise, on 14.7, 14.2 and 13.9 cores | The same, on 13.8, 13.6 and 14.7 |
| `many-models --scale 0.1 --duration 15s` | Each kept every promise | Each broke `2.model` |
| `overload` | One kept every promise. One broke `2.shedding`, with 97.7%. One broke promises 1 and 2, with 74% of the rated goodput, though no core was withheld | One kept every promise. Two had about 75% of the rated goodput, with 0.5 and 0.1 cores withheld |

At `a3646344`, three runs each, in turn. Cores that the hypervisor withheld are in brackets.

| `bench`, in time | `a3646344` | `34f3f314` |
| --- | --- | --- |
| `peak --duration 20s` | 99.982 (0.7), 99.995 and 99.995% (0.1), for $499.78, $499.57 and $498.83. Each kept every promise | 45.8 (9.6), 99.06 (1.7) and 99.997%. The last kept every promise, for $498.84 |
| `many-models --scale 0.1 --duration 15s` | 99.10, 99.999 and 94.8%. The second kept every promise | 97.7, 99.39 and 99.986%. The last kept every promise |

`many-models` kept its promises only where the dispatchers took under 1.1 cores. The same load took from 0.94 to 1.52, and one dispatcher has every machine.

## Overload at full scale

At `34f3f314`, three of three runs of `bench overload` broke promises 1 and 2. One had no core withheld, and 87% of the rated goodput.
The runs below play only its step to three times the rating, for 11 s. All of them broke both promises.

| build and flags | runs | rated goodput | 99th percentile of the wait for the ID | each registrar's core |
| --- | --- | --- | --- | --- |
| `6f59a2f6`, without its one starved run | 2 | 78 and 84% | 44 and 46 ms | 51 to 60% |
| `34f3f314` | 3 | 74 and 80%, and one not noted | 40 to 64 ms | 78 to 97% |
| with `--pack 200` | 1 | 83% | 60 ms | |
| with `--dispatchers 14` | 2 | 71 and 80% | 54 and 68 ms | |
| with both | 1 | 61% | 68 ms | |

The first guess was that the dispatchers were too few, since they were 60 to 95% busy. More didn't help. Every refusal reserves its ID, and each registrar has one thread for all of them.
A fifth of its time went on growing its table, mostly in first touches of memory. Clients hung up within 0.1 s of the step, and then claimed their IDs, which adds to that load.
The longer memory made a registrar about half again as dear, but the release fails too. No fix was built.

## Faults and reclaims with the handshakes spread

The code is that of `b3dde4cb`, and the two scenarios took turns. Each run kept every promise. `faults` ends with a cut, after which load is refused.

| `bench` | in time | $ a billion |
| --- | --- | --- |
| `faults` | 98.37, 98.38 and 98.41% | 521.85, 520.70 and 520.16 |
| `reclaim --duration 150s` | 99.972, 99.979 and 99.989% | 533.47, 533.25 and 532.49 |
