# Placing versions on shared machines

## The problem

With machines of its own for each model, `many-models --scale 0.1` could not run: two machines for each of 100 models cost over $80 an hour, where the same traffic for one model costs about $20. Each refresh also needed a boot.

## What every design here keeps

**One pool.** It is rented, watched and [rated](rating-shared-pools.md) as if it ran a model named `larkspur/shared`. So the reserve, the forecast, floors and reclaims needed no second path.

**`place` is a pure function of what the machines report.** It ranks its needs, and unloads a copy only for a more urgent need than the one that it meets, counting only loaded copies. That one rule gives "load before unload". Nothing is saved but each version's rating.

**A rating is a part of the machines' time.** The parts sum to at most the pool's rating, so all of them can be used at once.

## The first design: spread each version over the pool

Each version got a multiple of the capacity that its load needs, anywhere. It met `many-models`' marks, and is at `6f59a2f6`. But `market --scale 0.1` had 96.4% in time, and 91% for its worst model.
A query is split only within a cell. One of 1,000 products takes a small box 84 ms, so a model with one small box in a cell lost 15 to 25% there, and with four, 5%. Adding copies by a rule of thumb didn't cure that:

| placement | in time | bytes across zones, over those of the queries |
| --- | --- | --- |
| as built | 96.6% | about 0.07 |
| more copies of small models, gathered in a cell up to 3 of the largest machines | 97.9% | 0.15 |
| the same, up to 5 | 98.2% | 0.19 |
| up to 3, but in every zone first | 96.6% | 0.06 |

`placing-cell-groups.patch` has the second row, and applies to `d6b3f653`.

## The present design: homes and strain

**Homes.** A model lives in as few cells as its load allows: one in each zone for a quiet model, and enough for a busy one to take at most 0.3 of each. The busy models thus link the cells, and weights alone can level them.
Fewer and larger cells were the other option. They would need dispatchers that carry three times the bytes, and would still leave 20 cells at full scale.

**Strain** is the part of a group's machines that its load takes, plus the part that its largest query takes. One figure thus covers a busy model, which needs capacity, and a quiet one, which needs slots. Memory goes to the group with most strain.

**Staples and picky machines.** An accelerator holds only its cell's busiest groups, since they alone fill its batches. Every machine holds one of those too, so that spare time anywhere is of use to the whole cell.

Each row adds one change, with the same scheduler and the same pool. These are the first 15 s at scale 0.1, with seed 1.

| change | `market`: in time, worst model, crossed | `many-models`: in time |
| --- | --- | --- |
| the first design | 96.6%, 91%, 0.07 | 100% |
| homes, strain, and a division by zone | 99.52%, 97.9%, 0.013 | 92.5% |
| a staple needs machines besides the picky ones, and only staples feed a machine | 99.97%, 99.5%, 0.008 | 92.1% |
| a new machine gets its staple before quiet models fill it | not run | 100% |

**My wrong guess was that sorting models by type is enough.** The accelerators were then full, with nowhere to overflow to, beside other machines that were 35 to 80% busy.

### Little memory

`many-models --scale 0.1` has memory for about three copies of each model, so it found most of these.

| change | before | after |
| --- | --- | --- |
| A waiting copy reserves its room, and several may have room made at once. Each lesser need used to wait for any move | slowest rollout over 114 s | 39 s, with the next row |
| Groups at ease leave 15% of the memory free, and displace nothing | machines loaded for 9.1% of the time in `life_test.go`'s pool `slow` | 4.0% |
| Where quiet models must live on accelerators, those with least load for their size go. Large ones had taken the CPUs, by going first | worst model 97.3% on seed 2 | 99.3%, with changes to the scheduler too |
| A rollout doesn't start while one of no greater size has found no room | rollouts of 12 GB models each held half of what one needs, for good | not measured apart |
| A home's memory is estimated as the planner does it | 300 models crossed 0.28, for $687 a billion | 0.048, for $527 |

### Dividing the time

| design | result |
| --- | --- |
| Fit each version's load to all of its machines | Routers keep to their zones, so one zone's callers bore the misses |
| Give each zone a fixed part, and fit within it | When a zone returned, versions were sent to its first few copies, and had 0.38 to 0.59 of the capacity that they needed |
| The same, and then fit over all machines | While a pool is uneven the fit has no limit. One group's weight fell from 19,000 to 229 and came back, and its model had 94% answered |
| **Shift load by a power of how much busier a group's machines are** | 99.6%. The power is 16 for a busy group, and 2 for a quiet one |

### A zone that returns

Its machines all start empty, and load for a minute. These runs lose zone b of `market --scale 0.1` for 75 to 240 s.

| change | models under 99% within their rating |
| --- | --- |
| A copy with no part of the load had a tiny weight. Routers prefer their own zone at any weight, so a lone small box got its zone's whole load | many, at 98.5 to 99% |
| Such a cell is a last resort | many, at 98.2 to 99%: three or four boxes, all still loading, got the load |
| A zone that the others can do without gets a version's queries only once its group there is safe, and a pool with capacity to spare loads faster | none, on two seeds |

The last rule has its price: the zone's queries cross for longer.

### Machines that move or go

- **A dispatcher's restart** scatters its machines for a few seconds. Placing for where they were started a wave of loads: a rolling restart had 96.4% in time, and 75% for the worst model. Placing for where they belong gives 99.97% and 99.8%. For the same reason, a shared pool keeps its number of cells until that is a third off.
- **A budget cut** must be met in 10 s, which is less than a large model takes to load. So it moves nothing first, and takes the machines that versions miss least.
- **Beginning to share** reuses the strays of a restore. Two sets of pools side by side was the other option, and would have put a second mode back into the budget and the ratings.

## What it costs

A step and a division take about 8 ms for 1,000 versions on 600 machines (`BenchmarkAPoolAtRest`), where the first design took 3.5. They take 24 and 37 ms for 14,000 machines, and founding those takes 150 ms. A round in which nothing has changed runs neither.

## What is still open

- While a pool is overloaded, or a zone returns, a rollout can take over two minutes.
- In variants of `many-models` with other sizes and skews, a model on two full machines had 98.3 to 98.9% in one window. That was before groups on overworked machines got a further copy, which needs free memory.
- Every model's callers are taken to be spread over the zones as the machines are.
- At `market --scale 0.03`, memory decides the pool. A lost zone then leaves too little for every model's second zone, and the worst model has 95% answered.
- Three of 3,000 random histories never came to rest. The two that were traced had far too little memory.
- Each load that starts or ends changes some version's rating, so a pool in constant rollouts saves about two versions a second.

## What failed in the first design

All figures are for `sim many-models --scale 0.1`, seed 1.

| build | mean bill an hour | worst model's window | slowest rollout |
| --- | --- | --- | --- |
| the first | $24.83 | 52.1% | 59 s |
| speeds leave loading out, a climbing model is placed 30 s ahead and may pass the limit on loads, and a first copy no longer evicts safe ones | $20.67 | 92.4% | 78 s |
| the dispatcher no longer takes a load for throttling and bears surges better, and 15% of the pool loads at once, not 20% | $20.67 | 99.6%, and every promise | 77 s |

Each row has several changes, and they weren't measured apart.

- A loading machine is slower, so the leader lowered its type's speed, and rented and cancelled up to 20 machines at a time.
- A new version's first copy counted as the most urgent need, and took another model's second zone. Now only a version that has queries may do that. An 8 GB refresh has smaller copies moved instead.
- Those moves could count on the same spare copy twice. The property test found lists over a machine's memory, and a pool that never came to rest. The moves are now made and checked together, or undone.
- A flood that began late in a sample stayed under the demand for that sample, and raised its model's part from 4% to 19%. A shared pool now follows a sample only if those on both sides of it are within the demand too.
- The planner knows only rates, so memory is asked for as a least demand. Going by the type with least memory for its speed rented 32 machines where 8 are enough. It now goes by the pool's own mix.
