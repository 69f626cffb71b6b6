# Renting where the load is

## The problem

Once callers keep their queries in their own zone, what still crosses is each zone's load beyond its own capacity. The planner gave every zone a third. With `wide-rows`' shares of 45%, 35% and 20%, that leaves about 11% crossing at first, and a crossing query costs $2,450 a billion, against $414 for its machine.

**Invariant: the planner pays for a zone's shortfall as it pays for machines.** No rule says "rent locally". With IDs only, a crossing costs $55, and a zone at twice the price keeps one machine. With 128 features the same zone gets its whole share. It costs one real variable for each capacity pool and two for each zone in the programme, and one small map in the saved settings.

## The planner

| option | verdict |
| --- | --- |
| One pool and one plan for each zone | Not built. The budget, the insurance and the rating are the whole pool's, and nothing could weigh one zone against another |
| A whole variable for each capacity pool | Not built. [With 48 pools](zones.md) the search is already near giving up |
| Only deal each group's machines out in proportion to the load | Not enough. `dark-zone`'s cheap types are at their quota in the busiest zone, so the mix itself must change |
| **Whole variables for groups, fractions for where they lie, and a deal afterwards** | Chosen |

The deal levels capacity over load, and swaps machines within a group until the zones are within 2%. A pool that is held gives way only to one that is 1% cheaper with its traffic. The existing moves rent first, and release once the new machines serve.

A zone keeps its load up to its whole capacity, reserve included, before it sends any away. The first version priced a shortfall from the rating on, and so rented for traffic that would never have crossed: $47.70 an hour in place of $47.55 for `dark-zone` at scale 0.1.

## Following a move

A share that lags by a boot and a measurement, about 45 s, would leave `wide-rows`' growing zone short by 5.5% of the load for two minutes. By arithmetic that is about 1.3% of the run's bytes, or $32 a billion. So a share that has climbed in two stretches of 10 s is carried forward by a boot, and by at most 0.1. A share falls only to the highest of the last 30 s. The shares then add up to more than 1, and the programme decides whether the overlap is worth renting.

- **A jump is no climb.** A lost zone's load lands on the others at once, and a slope fitted through that would ask for far more. Five readings that are all far from the level replace the history.
- **The first thresholds churned.** They judged the noise from 30 readings, at three standard errors. `wide-rows` at scale 0.1 rented an accelerator and a mid box for nothing, 36 s into a steady load. In ten simulated hours of steady load, the shares changed 59 to 110 times. With 120 readings, five errors and a stricter test for a climb, they change at most ten times.

## Cells and dispatchers

Where callers have zones, a zone's cells share that zone's machines, whatever their size, up to what a dispatcher is rated for. Only types that meet different deadlines are still levelled across zones. The rating still rehearses the mean cell, since a full cell passes its burst on.

A small pool used to have one cell, so most queries would cross twice. It now gets a cell in each zone when the traffic costs more than the capacity that small cells lose.

| `plan wide-rows --scale 0.01` | rating, of the limit | machines an hour | traffic an hour |
| --- | --- | --- | --- |
| one cell | 93% | $1.69 | $10.02 |
| three cells | 88% | $1.65 | $0.16 |

The rule for that is arithmetic, and a random fault schedule found where it errs. After a change to large and urgent queries, 68 machines in three cells rehearsed at 75% of their limit, which is under-rated. A rehearsal has one cell, which can pass no burst on. So such a pool now keeps the floor that it would have uncut. A like pool, played at that rating for a minute, had 100% in time, and 0.003 of its bytes crossed.

Each zone gets dispatchers for its share after the worst loss of another. That also carries `wide-rows`' move, since zone c is planned for 0.2 / 0.55 of the load. Zones then have unequal numbers, so the end of the list lacks some. A model version that takes its cells from there orders them by turns again.

## A lost zone

| change, by itself | before | after |
| --- | --- | --- |
| Missing machines count as dead once their zone's dispatchers are silent too (`dark-zone` at 0.1, without short answers) | back to 99% after 49.5 s | 45.0 s, measured together with renting by zone |
| A zone is used again when its dispatchers report | nothing but a probe there 100 s after its return | rented within 18 s |
| A probe that was launched in the dark is given up at the return | the pool waited for it, and kept its stand-ins for about 135 s | they go once the zone's machines serve |

Insurance is the same programme with other figures. Each of Z zones must hold 1 / (Z − 1) of the demand by itself, and a shortfall is priced above any machine. So a budget that is too small buys what it can. Machines come whole, so the planner rates what the worst loss leaves, and asks for more until that is enough. A block of constraints for each lost zone was the other option, but the deal would then have had to reproduce the programme's fractions.

It is off by default because of its price: $762 an hour in place of $472 for `dark-zone`, where the extra machines are of the dearest type.

## Results

These are one run each in `sim`, with seed 1.

| run | crossed | machines, a billion | all in | other |
| --- | --- | --- | --- | --- |
| `wide-rows` | 0.003 | $432 | $453 | 100% in time |
| `wide-rows --scale 0.1` | 0.004 | $432 | $470 | 100% in time |
| `wide-rows --scale 0.1`, with the first thresholds | 0.003 | $443 | $479 | 100% in time |
| `dark-zone --scale 0.1`, before, with no routing by zone and no short answers | 0.733 | $513 | $1,030 | 95.6% scored |
| the same with routing and renting by zone | 0.022 | $549 | $583 | 96.6% scored |
| `dark-zone`, with short answers too | 0.023 | $583 | $611 | 94.9% scored, and 99.7% answered in the worst 10 s |
| `extra/insured-zone.yaml --scale 0.1` | 0.024 | $639 | $677 | 99.76% in full in the worst 10 s |

## What is left

- The shrinking zone's machines go only when the whole target serves, so they stay through a long climb. That is most of the $18 by which `wide-rows`' machines cost more than its first pool.
- With `dark-zone`'s surge moved to 30 s, and no lost zone, the worst 10 s at full scale had only 95.9% answered. A pool that never changed had 96.8%, so renting isn't the cause. [Short answers](short-answers.md#many-full-cells) has the cause.
- The shares are the cluster's, and not each model's.
- Insuring a pool of about ten machines took 23 s of rehearsals on a busy host.
- A pool at its budget has no money to overlap with, and doesn't move.
