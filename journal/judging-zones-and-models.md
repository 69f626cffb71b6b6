# A judge for bytes, zones and models, before the product has them

**The problem.** The next target has wide rows, callers in three zones, a lost zone, short answers and 100 models. No run could offer such a load or judge it.
No figure counted the bytes between zones, though arithmetic put them at four times the machines' bill. So the keys, the record and the clauses came first, and the product's misses below are the baseline.

## The baselines

These are from `sim` with seed 1, one run each. Dollars are for a billion full answers in time.

| run | in time | `cross_zone_share` | machines | all-in | `lowest_answered_share` | broken clauses |
| --- | --- | --- | --- | --- | --- | --- |
| `wide-rows` | 100.0% | 0.668 | $409 | $2,083 | 0.9999 | none |
| `wide-rows --scale 0.1` | 100.0% | 0.659 | $412 | $2,078 | 1.000 | none |
| `dark-zone --scale 0.1` | 86.8% | 0.618 | $544 | $1,027 | 0.677 | `2.shorten-first` |
| `fast` | 100.0%, above its rating of 6,033 | no zones | $56 | $58 | 1.000 | none |
| `extra/twelve-models --scale 0.1` | 95.5% | 0.137 | $240 | $247 | 0.863 | `2.model`, `2.model-zones`, `2.goodput`, and the pool's 99% |
| `many-models`, `market` | an error: a cluster may have 16 models | | | | | |

- Arithmetic had predicted 0.67 and $2,080 for `wide-rows`, which is the best check that we have of the count of bytes.
- `dark-zone` scores 85.5% of its products, and 87.5% of `checkout`. It refuses about a quarter of its queries from the loss until 72 s after the zone's return. The refusals are uneven: zone a's callers get 79%, and zone c's 95%. It was not run at scale 1.
- `fast` says little in `sim`, where bytes cost no time. It needs `bench`, on more cores than this work had.
- With twelve models the machines cost $23.62 an hour, the slowest rollout takes 150 s (one boot), and `lowest_model_share` is 0.43. That model took over another's share, and its fixed demand stayed as it was.
- `bench wide-rows --scale 0.01 --duration 20s` gave a share of 1.06. Its one cell is in zone a, and a query that reaches another zone's gateway crosses again. `sim` has no gateways, so it can't show that hop.

## Decisions

**A load generator is in one zone.** A link then has a zone at each end, and a lost zone cuts whole generators off. The other choice was a zone for each client's router, which would have had to reach into both networks and the stock channels.
It costs a generator for each zone at least. A zone's load is the scenario's times its share, so the existing schedule plays it, and the clients' streams stay independent of the number of generators.

**Bytes are counted on the links, and not worked out from the rows.** Rows can't show a hedge, a split, a reservation or Raft. `sim` counts each frame that is read, and adds what hollow rows leave out. An answer to hollow rows has no count, so scores are counted with the rows, which is 3% too much for a refused query of `dark-zone`.
In `bench` a worker's name doesn't tell its zone. So dispatchers, registrars, controllers and stock callers report bytes by peer five times a second, and the bench, which knows every zone, adds them up. On one small scenario `sim` gave 0.690 and `bench` 0.545. The generators sent no request bytes then, which predicts 0.54.

**A silent zone's workers reach nobody, while its other nodes reach each other.** The first plan kept the workers on the island, and killed them at the return. A dispatcher would then have come back announcing machines that died in the same instant, and the return excuses nothing.
The zone is swept every 250 ms, which catches in one way a machine that was just booting and a node that another event restarts.

**Models are added as an operator would add them.** The run sends one `rollout` for each, so the limit of 16 is the product's own error, and will lift with it. The price is two boots before time 0.

**The record keeps format 1.** Rows of 48 bytes would have been simpler, but every reader that was written from the manual would have broken. Those readers skip unknown chunks, so the 6 new bytes of a row travel in a chunk of their own. A client's zone is written once, in the run.

**The tally counts a queue (one tenant's queries for one model) in buckets of 100 ms.** At the usual 10 ms, with the usual counts, 100 models for 660 s would take 420 MB in each generator. They take 24 MB. Whole seconds would put a tenth of an excuse on the wrong side of its edge.
A row of a plain run takes 71 to 91 ns to count, where it took 63 to 72, on a busy host. With 100 models, zones and short answers it takes 101 ns, and the verdict on 660 s takes 0.11 s.

## Readings that had to be chosen

- **"Shortened before any is refused"** can't be judged query by query from outside. A refusal counts as needless if the answers due in the same 100 ms had products to spare for it, beyond 3%. Over 10 s, the full answers before an overload would be blamed for the refusals in it.
- **A flood of one model.** The first version compared the total load with the sum of the ratings. Twelve models were rated for 31,900, so a flood of 3,000 on a load of 28,500 was owed in full, by a model with two machines. Now such a flood puts the pool above its rating.
  Only a flood does: otherwise one under-rated model would switch the pool's own clauses off.
- **A model with under 2,000 judged queries** may miss 20, since more would fail any window that it could still complete. `lowest_model_share` gives its true share.
- **A simulated model's error** is a violation, as its `invalid` always was. A real model's is a miss that spends the ID.

## What it has shown so far

Every new clause fails on a planted violation, and passes on a near miss. 500 random schedules with a lost zone, up to two other faults, refreshes and repeated IDs broke none of promises 1, 3 and 4.
The clauses on short answers have seen only planted rows. Nothing on the wire says that an answer is short, so the generator takes a right prefix of the scores for one, and that must give way to the reply's own count.
