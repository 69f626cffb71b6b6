# Several models and versions under one budget

**Problem.** A cluster served one model. Its versions shared the load by their capacity ([model-versions.md](model-versions.md)), so there was no canary, no way to keep a shopper on one version, and no way
to change the model on rented machines but to replace the catalog and wait.

## What a machine runs

| option | why not, or why |
| --- | --- |
| a cell serves one version | It needs no routing change, and fails with one dispatcher, or with more models than dispatchers |
| a machine serves several versions | Batches can't mix them, so it saves nothing but memory, and every curve and knee would depend on the mix |
| a `version` field on each machine | Speeds, quotas, tallies, ratings and the checker are all keyed by type, and each would need a second key |
| **a copy of each type for each version, as `ranker/2:small`** | All of those work unchanged. Only the provider needs the plain name |

The leader's rules for steering, rating and measuring were not rewritten. A draft is *narrowed* to read as a cluster with one model, and the same code runs for each version in turn. A cluster that has never
had a rollout lists no models, and takes none of these paths: `sim peak --scale 0.05` gave the same versions and the same series before and after, to the last digit. The added
branches cost about 40 of the dispatcher's 11,000 instructions a query, counted by cachegrind. The first attempt cost 150.

## The rollout

A scripted rollout (rent 20%, wait, shift, release, repeat) needs a step size, and a recovery for each step after a lost leader. Two standing rules need neither: rent for the goal with what is spare, and move
the weight as far as the ratings allow. A rollback only sets other goals. The waves come out as large as the budget permits.

| run, at 90% of the rating, with a fifth of the budget spare | out, back | in time | lowest rating, of the demand | violations |
| --- | --- | --- | --- | --- |
| `sim rollout --scale 0.1 --seed 41`, boots of 30 to 60 s | 365 s, 295 s | 99.99997% | 99.5% | 0 |
| `sim extra/quick-rollout --seed 22`, 272,000 queries a second | 43 s, 35 s | 99.9997% | 99.4% | 0 |
| the same at a fifth of the size, with a killed leader, a killed dispatcher, a partition and 5% of workers killed | 46 s, 40 s | 99.994% | 95.5%, after the workers' death | 0 |
| `bench extra/quick-rollout --scale 0.1`, two seeds, on 12 cores | 51 s, 43 and 34 s | 99.996%, 99.9995% | 100% | 0 |
| the same by gRPC at `--scale 0.05`, with the rollback at 72 s | 59 s, 44 s | 99.997% | 98.4% | 0 |

These runs came before the last fixes under "Dips".

## Where queries go

A canary of five machines can't be spread over nine cells: a cell with one small machine can't finish a large query. So each version keeps to as many cells as the planner gives its pool, and clients spread each
version's queries by the cells' weights for it. Passing queries on from any cell would have needed no change to the clients, but it puts a second hop on nearly every canary query, and leaves the load
uneven when one cell has two machines and the next has one. It remains as the fallback for old clients.

## Wrong guesses

- **A weight is not a share of the load.** The scenarios' shoppers follow Zipf's law, so the busiest of 40 million sends 5.5% of all queries, and a 5% canary may get twice its weight. The first design rated
  each version for its weight. Dispatchers now count the load at each of 200 places, and the leader saves that spread. Weights were in steps of 0.01% until then; 200 places keep a summary small.
- **Both ends working out the version is not enough.** A dispatcher that is cut off from the leader has old weights, and would pass a query to a cell that passes it back. The client's choice now travels with the query.
- **The planner spent the rollout's money.** On a tight budget it buys spare machines as insurance against a reclaim: 39 machines where 32 meet the demand, on a budget of 40. It is switched off while weights move.
- **An allowance must not be remembered.** A new budget makes the planner choose again, so each version kept the allowance that its target was chosen under. That also capped what it could rent, and a rollout
  ended on a pool 6% dearer for good ($28.81 against $27.16). The remembered figure now goes only to the planner.
- **Dips.** When a type measured 2% slow in the middle of a rollout, the old version gave up machines to swap for a better mix, and the rating fell 1.5% for 18 s. It now waits for the next wave.
  A weight leaves its version nothing to spare, so noise in the ratings showed too. One more machine once lowered a rehearsed rating by 0.6%, provisional ratings took off 3%, and a weight that moved on a
  provisional one had to be paid for when the rehearsal came out lower. A pool is now rated no lower than a part of it, and weights wait for rehearsals.
- **A rollback waited for the bad version to boot.** Its cheap machines that were on their way stayed in its plan, and held the money. Under a cloud's rate limit nothing moved for two minutes. They are now given up first.
- **Tidying up moved the last machine.** Once one version was left, its machines moved to the first dispatchers, which clients' subsets assume. With a single machine that refused a query or two. The dispatchers
  are reordered instead.

## A shrinking version doesn't wait for the search

The audit's `rollout` was rated at 74% of its machines' limit for up to 14 s. The simulator never showed it, since planning takes no virtual time. A weight moves as far as the new version can carry, so the old version's machines are spare from then on.
They went only once the planner had found the cheapest mix for the smaller demand. A pool of under 20 machines takes about 0.5 s of CPU to rehearse, and a search takes 3.5 to 4.7 s, as it did in 0.4.0. Beside the cluster on two cores it took 8 to 11 s, and each new weight began it again.

| option | result |
| --- | --- |
| Let a new leader release spare machines at once | A wrong guess. One delay matched its 17 s of caution, but a trace of another run showed only the search |
| Search only among the machines that are held | 2.5 to 4.1 s of CPU. Not kept |
| Release by arithmetic, as a stopgap rents | Not built. Five machines are rated at 57% of their limit, and two at 20%, so it could fall under the demand |
| Beside a late search, rehearse pools with 1.2 and then 1.7 times the demand as their limit | The first is too small for a few machines. `rollout` still failed for 7 s, with other work on its cores |
| Rehearse one pool, which has the demand and the room for bursts that the larger pool has | Kept. `rollout` and `rollout-faults` passed on two cores |

The invariant is that a machine goes only once a rehearsal has shown that the rest hold the demand. It costs one more rehearsal for each late search. The search still has the last word, and starts again from what is left.
Pools in several zones aren't trimmed, since their rating doesn't say where their machines must be. The weight itself still waits for the new version's rehearsal, so a leader that is starved of CPU can still under-rate a rollout.

## Left as it is

- With several models, each one's insurance counts on the same spare money, so a reclaim that hits all of them may find it short.
- The canary is judged by lateness and failures only. Judging scores needs labels that the cluster doesn't have.
- Queries that name a version are rented for only by that version's declared demand.
