# A thousand models

## The problem

A cluster refused its 17th model, because the leader's round was cubic in the models. With the limit lifted, an idle round took 6.6 ms at 16 models, 46 ms at 32 and 269 ms at 64, and rounds are due every 250 ms on Raft's goroutine.

The cause was the way in which [several models](rollouts.md) had been added. The rules for one pool read the whole draft, so the draft was *narrowed* to look like a cluster of one version, and widened afterwards. That had five costs.

- Each version divided the budget again, and each division filtered the whole catalog for every version.
- Versions were planned in turn, and each could wait 400 ms for the planner. A budget cut, which has 10 s, waited behind all of them.
- Any changed setting logged all the settings, and every version sent the whole configuration to every dispatcher. Every worker, and every saved request to the cloud, had every version's layout.
- Each summary was filtered once for each model.
- A cluster with no list of models was a second mode, in the controller and in every package that serves.

## The design

| package | its job | its invariant |
| --- | --- | --- |
| `pool` | Choose and rate one pool's machines | Every choice is a function of a `Situation`, a value that shares nothing that changes |
| `budget` | Divide the budget among the pools | The entitlements sum to at most the budget, so one division meets any cut |
| `rollout` | Move one model's weights | The weights sum to the whole, and a version gains only what its machines are rated for |
| `watch` | Follow one model's mix, delay, misses and load | A watcher hears and changes only its own model's traffic |

`controller/pools.go` joins them. A round counts the machines once, divides the budget once, and asks the planner for every pool that isn't idle. It waits once for all the choices, and once for all the ratings. A `pool` knows no model, and a `rollout` sees a version's machines only as a `Capacity`. That is where machines that hold several versions will come in.

**One division meets a cut.** The old round needed up to three passes and a last resort, since each allowance was worked out after the previous version's evictions. From one division, each allowance is either the pool's entitlement or what the others leave as they stand. If any pool has the second kind, its evictions alone meet the cut. If none has, the entitlements do. `TestOneDivisionMeetsAnyCut` draws 5,000 cases.

**Pools that are planned together may want the same spare money, quota or launches.** We saw three ways out, and built the third.

| option | why not |
| --- | --- |
| Divide the spare money and each quota in advance | A share of a quota of 70 among 1,000 pools is no machine, and money that one pool doesn't need would lie idle |
| Cut a pool's rentals down to what is left | Its releases were chosen with those rentals in mind |
| Carry the choices out in order, and plan again any that no longer fits | It costs those pools one more round, which starts at once |

**The planner runs 8 jobs at once.** A thousand goroutines would take the CPU from Raft. Jobs that haven't started when the time is up are dropped, and start first in the next round. A budget cut ends the wait of any round ahead of it. Its own round still waits up to 2 s in all, since the planner's target says better than arithmetic which machines to keep.

**One model is a list of one.** A cluster that names no model has one *open* model, whose single version has no name and stands for whichever versions its workers run. The first rollout gives it a name. What is left of the old mode is what such users really have: a cell shares the load among any versions by capacity, and only the machines know which versions exist.

**A version carries only what it changes.** Package `delta` writes the difference of two maps or lists, and writes a value that many keys get only once. A snapshot is the difference from nothing, so there is one encoding. Prices are keyed by *offer*, which is a type's name with its instance types and market, so two versions that rent the same thing can't be saved with two prices. In memory each version still has its own copy of each type, in the order of the tags. That costs about 2 MB at 1,000 models of nine types, and leaves the planner and the dispatchers a plain catalog.

**A fixed demand follows the shares.** A model's part rises when a mean of about 3 s is 4 standard deviations over it, and falls with a mean of 2 minutes. Nothing moves while the load is over the demand, or a flood of one model would shrink the others' pools. Under half the demand, the measured shares count only in part.

## Figures

`go test ./internal/control/controller -run XXX -bench Models`, on 4 shared cores of an AMD EPYC, with nine types. Each figure is one run of 20 turns. We didn't time the changes one by one, since removing the narrowed draft made them all at once.

| models | idle round, before | idle round | one that reads the gauges, as every fourth does | a summary that names every model | saving one model's demand |
| --- | --- | --- | --- | --- | --- |
| 16 | 6.6 ms | 0.3 ms | 0.6 ms | 13 µs | 0.2 ms |
| 64 | 269 ms | 0.7 ms | 1.2 ms | 18 µs | 0.4 ms |
| 200 | | 2.0 ms | 4.1 ms | 36 µs | 1.1 ms |
| 1,000 | | 15 ms | 34 ms | 0.4 ms | 5.7 ms |

At 200 models the whole config snapshot has 318 KB.

| change | bytes in the log | bytes to each dispatcher |
| --- | --- | --- |
| a price | 349 | 737 |
| one version's demand | 613 | 662 |
| a new version | 2,192 | 2,203 |

In `sim scenarios/extra/twelve-models.yaml --scale 0.1`, the old build had 94% in time just after the swap of shares, with no change on its way. The new one had 100% at 312 s. The first pool of `many-models` at scale 1 costs $211 an hour, against $181 for one model. We ran only its first 44 s, all in time.

## What went wrong

- We first left the settings out of a change whenever the rest of them was equal, and filled them in on reading. Every restore then looked as if an operator had given the budget anew, and lost the cut that it should have kept. The tests of restores caught it at once. A change now says whether it has settings.
- The list of operators' versions was first rebuilt from every change of an old log, but only from the standing ones in an old snapshot. Two controllers would have had different states.
- We expected following the shares to close `TestKnownIssueAFixedDemandFollowsTheModelsShares`. It can't. That test raises a model's load ninefold in 5 s, and owes it 99% throughout. While each model has machines of its own, it has 52% in the worst window, and 100% from about 5 s after the swap. Only machines that already hold the model can do better.
- The gateway divided its state among the models in cubic time, and the Go client searched every model for each query with tensors. The limit of 16 had hidden both.
