# Three figures that misled

Each was a number that stood for something which nobody had measured.

## A rating of 0 for machines that answer

`TestARealModelThatTurnsSlowStaysInTheRating` failed now and then. A degraded machine is rated at its speed in the last sample, which was read from a map. A miss gave 0.
A new leader believes a report of a degraded machine at once, so its last sample could be from before the slowdown. A sample that lacks the machine's dispatcher has the same hole under any leader.

| option | why not |
| --- | --- |
| Make a new leader wait for a sample | It closes one way to the miss, and leaves the others |
| Keep each type's last sampled speed | An hour-old speed near 0 would come back with the next slowdown |
| **With no sample, use what is known: the machine has lost at least half of its speed, and the saved mean if that is lower** | It needs no state. The rating may be too high for one sample, which is a second |

That was not all. With the miss fixed, the test still failed 3 times in 17 on a busy host, and both causes came from the lone worker's move between two dispatchers. They took about 200 logged runs to catch.

- **The rating stuck at exactly half.** The old dispatcher's last summary, with "degraded" and then "gone", came after the new one's "slow". Dispatchers report only changes, so "degraded" stood for good, while the new dispatcher never sampled the machine as degraded.
  Before the fix above, that was a rating of 0 for good. The leader now keeps each dispatcher's word apart, as it does for attachments, and believes the one that still has the machine. My first guess, that the test had taken a low rating as its baseline, was wrong.
- **`status` counted no machine as serving** for up to 250 ms between the two dispatchers' reports. A machine that leaves while it serves now counts for 500 ms more, unless another dispatcher reports it. So a dead one shows half a second later.

The other maps of speeds were read for twins. Each already takes a miss for 1. One rating of 0 remains, on purpose: a pool that has never been rehearsed has a provisional 0 until its first rehearsal ends. A guess there would be a promise.

## Dispatchers planned for queries of no size

The planner counted 4 bytes for each feature, and `profile` wrote `features: 0` for a model with its own tensors. So two dispatchers were rated for 86,000 queries of 190 KB a second, where the manual's 0.5 GB a second gives about 5,000.

A catalog now has `row_bytes` and `request_bytes`, and `Catalog.QueryBytes` is the one place that adds them up. `profile` has the model answer a query of 1 row and one of up to 64. The slope is the row's bytes, and the rest is the query's.
Both count the answer too, since an embedding model returns more than it gets. Reading the sizes from the metadata fails for strings and for dimensions of -1. Reading them from the columns' layouts fails for queries that go whole, whose columns have no rows.

The same weighing shows how many rows fit in larkspur's own limits, so the curve ends there. Before, `profile` ran into the limit on outputs and blamed the model.

The running cluster had a twin: it rated its dispatchers for the default model's queries alone. It now takes the harmonic mean over the models, by their demands.

## A sum of ratings

A model with 64% in time, beside a large idle one, showed as within the rating and 99.6% in time. The alerts had the opposite fault too: one model's overload could page as "late at the rated load".

The unit that is judged is the version, not the model. A model's rating covers only the queries that name no version, while its counters cover all, so the two can't be compared. A version's rating and counters cover the same queries,
and a model is over its rating exactly when one of its versions is. The cluster's own rules stay, since a cluster lists no model before its first rollout, and its dispatchers can limit every model at once.
