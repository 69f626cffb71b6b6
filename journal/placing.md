# Placing versions on shared machines

## The problem

With machines of its own for each model, `many-models --scale 0.1` could not run: two machines for each of 100 models cost over $80 an hour, where the same traffic for one model costs about $20. Each refresh also needed a boot.

## The design

**One pool, planned as one model.** The settings' own traffic becomes the pool's, and the pool is rented, watched and rated as if it ran a model named `larkspur/shared`. So the reserve, the forecast, floors and reclaims needed no second path. The planner expects 93% of each machine. That figure is a guess which held in `many-models`; it is not derived from the curves, and `market` shows that it doesn't hold everywhere.

**`place` is a pure function of what the machines report.** It ranks four needs, and unloads a copy only for a more urgent need than the one that it meets, counting only loaded copies. That one rule gives "load before unload". A copy that meets no need stays until its memory is wanted, so a steady state needs no hysteresis. Nothing is saved but each version's rating.

**A rating is a part of the machines' time.** Iterative proportional fitting spreads each version's load over its holders. The parts sum to the pool's rating, so all of them can be used at once.

A step and a division take 3.5 ms for 1,000 versions on 600 machines (`BenchmarkAPoolAtRest`). A round in which nothing has changed runs neither.

## What failed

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

## What is still open

`sim market --scale 0.1 --duration 120s` has 97.1% in time, and its worst model 90%. One model on a smaller pool has 99.999% over the first 15 s. That pool has 8 cells of mostly slow machines. The likely cause is that a small model has only one or two of them in a cell, which can't split its large queries in time. Over the first 15 s:

| placement | in time | bytes across zones, over those of the queries |
| --- | --- | --- |
| as built | 96.6% | about 0.07 |
| more copies of small models, gathered in a cell up to 3 of the largest machines | 97.9% | 0.15 |
| the same, up to 5 | 98.2% | 0.19 |
| up to 3, but in every zone first | 96.6% | 0.06 |

None keeps the promise, so none was adopted. With gathered copies, one zone's callers bore most of the misses. Routers keep a query in its own zone if they can, and `Divide` doesn't know that. The next steps are a division by version and zone, and fewer, larger cells for a shared pool.

`placing-cell-groups.patch` has the try that reached 97.9% on `market`, and applies to `d6b3f653`.
