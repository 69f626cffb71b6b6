# Rating and renting a shared pool

## The problem

The planner expected 93% of every shared machine, whatever its type. In `sim market --scale 0.1` the accelerators ran batches of about 700 products, which is two thirds of their limit, while the small boxes lost 3%. So the pool was both overrated and of the wrong types.
Memory reached the planner only as a least demand, and a new machine was rated in full as soon as it had loaded one model.

**Invariant: a rating counts only capacity that the models' load can reach just now.**

## What sharing costs

| option | verdict |
| --- | --- |
| One constant | Right for one catalog at most. The arithmetic gives about 0.97 for `many-models`, and 0.92 for `market`'s old mix |
| Rehearse the shared policy on a placed cell | Not built. It needs a placement and trials for each candidate pool, and a rehearsal has no second cell, which is where a quiet model's bursts go |
| **Rehearse one model, and take the rest from the curves** | Chosen |

The load is sorted into four equal tiers, by how busy its models are. A tier's batch is one query plus what one of its models is sent in a cell during 0.3 of the deadline, up to a batch of 0.4 of the deadline (0.45 on a steep curve). Each tier is one more stream in the planner's programme, so it also chooses the mix.
Accelerators that were kept full ran batches of 1,440 to 2,000, and small boxes of 285. The arithmetic has 1,680 and 290.

| `market`, first pool | types | an hour | rated, of the limit |
| --- | --- | --- | --- |
| scale 0.1, the constant | 45 accel, 18 mid, 360 small | $51.97 | 87.0% |
| scale 0.1, the curves | 69 mid, 360 small | $50.33 | 93.9% |
| scale 1, the constant | 463 accel, 150 mid, 3,599 small | $513.48 | 87.7% |
| scale 1, the curves | 680 mid, 3,599 small | $498.90 | 94.5% |

By itself, that took the share in time at scale 0.1 from 99.95% to 99.998%. One copy on a four-slot machine can split any query, so quiet models gain too. The first pool of `many-models` went from $195.92 to $188.15.

`sim market --duration 120s` costs $493 a billion, all in. The first pool alone would cost $477. The rest is the forecast's starting headroom of 3.8%, which I left, since every automatic demand has it.

## Memory

Memory is a constraint of the same programme. A slow machine's memory counts for less, since a quiet model needs several side by side: four on `market`'s small box. Each busy machine adds 1.25 copies for its load, and there is room for the largest rollout.
Room for every model in every zone is optional, and is weighed against the traffic that it saves.

- Counting half a copy for each busy machine rented $15.32 an hour for `market --scale 0.03`, which had 99.7% in time, and dips to 95% for three minutes after a zone's replacements were up. It is now $18.25, with 99.99%.
- A pool of 40 models of 2 to 12 GB, without room for a rollout of the busiest, stalled in half-done rollouts. The allowance adds 9% to that pool. It was not played again at its harshest.

## Machines that are still loading

After a lost zone, 40% of the pool is new. Each machine loads for about 20 s, is a sixth slower meanwhile, and at first holds only models that have too little load to fill it.
These runs lose the largest zone of `market --scale 0.1`. Each row adds one rule, and is one run.

| rule | worst 10 s within the rating | broken clauses |
| --- | --- | --- |
| a machine counts from its first model | 89.7% | 23 |
| the rating leaves out what the division of the load can't use | 99.4% | 12 |
| a machine counts after 8.5 s even if empty, and [quiet versions keep to their zones](placing.md#dividing-the-time) | 99.5% | 5 |
| no version is rated above its share of the pool's rating, and a new machine's first order fills it | 100% | 1, for goodput |
| a machine counts only once its first order is done, or after 8.5 s | 100% | none |

The surge doubles the pool, and still broke the promise, with 96.3% in its worst window. Every new machine had begun with the same small staples, and shared their load. Each now begins with whichever version has most work to give it, and counts after 9 s.
In `life_test.go` that raised what is of use after 10 s from 0.76 to 0.84. In two shortened runs the worst windows were 99.1% and 99.8%.

Two clauses pull against each other here. The rating must be 80% of the limit 10 s after a boot, and 97% of the rating must be served. So a new machine has 10 s to become four fifths useful. **A pool whose busy models all take longer than that to load can't keep both.**

## Results

These are whole runs in `sim`, one each. All kept every promise. They still set 1% aside for loading.

| run | seed | figures |
| --- | --- | --- |
| `market --scale 0.1` | 5 | 99.95% answered in the worst 10 s, 99.5% for the worst model, 94.7% scored |
| `market --duration 120s` | 4 | 99.999% in time, $493 a billion all in |
| `many-models --scale 0.1` | 4 | $20.17 an hour, 99.6% for the worst model, slowest rollout 61 s |
| `many-models` | 3 | $200.10 an hour, 99.99% for the worst model, slowest rollout 49 s |

That 1% was counted twice, since the reserve covers rollouts too. Without it the first pool of `many-models` costs $186.42, and had 100% in time for 20 s at its rating. By arithmetic the whole run then costs $198.40. `market --scale 0.1` starts at $49.75, and kept every promise through a lost zone and its return.

## Wrong guesses

- **That accelerators would stay the cheaper type.** No batch may hold the other models up for long, which costs them 14% however well they are placed.
- **That the reserve was following a shared pool's misses.** It was shown a rating of 0. It now follows them, but never falls under its starting 2.7%, which also covers rollouts.
- **That an automatic demand needs no rule for floods.** A flooded model took the others' shares within 2 s, and the worst of them had 98.3% answered. The shares now stay while the load is over what the pool carries, and it has 99.9%.
- **That a small model's low rating came from the rehearsal's 0.6%.** Letting a quiet window miss up to the promise's 1% raised two servers from 57 to 122 queries a second, but one of four half-hour runs then broke the promise. It was dropped: the model's longer windows were the real cause.
