# Inside the leader and the planner

The exact rules behind [rollouts](../../docs/rollouts.md), [the pool](../../docs/pool.md), [the planner](../../docs/planner.md) and [zones](../../docs/zones.md), as they stood at `b226347a`.

## Rollouts

The version gets `--canary` percent of the shoppers (5) for the time `--bake` (`1m`), and then `--to` percent (100). That time stands still while none of its machines serves. `--wait` fails if it is rolled back.
With `--catalog` it has profiles of its own, and runs only on the types that the file names. Those that the cluster has keep their quota, zones and `start`, and their price unless the file names other instance types.

Percentages go in steps of 0.5. To change a rollout that is under way, give the command again with other flags. The version then gets the new canary, unless it has passed one as large and as long.

**Going back needs no canary.** A version that once had all the queries, and wasn't rolled back or left for an earlier one, skips it, whatever a file's `canary` says. Give `rollout` the flag `--canary` to have one anyway. A model remembers 64 such versions.

**A rollout needs spare money.** Each wave takes a boot, and moves about as large a share as the budget has spare. With a fifth spare and boots of 30 to 60 s, a whole move takes five or six minutes. A cloud's rate limit on launches can make it longer.
With too little for one step, the rollout waits, and `larkspur models` says so: raise the budget, or lower the demand. With `demand max`, it holds the rating from before the command, and needs a higher budget.
While it runs, that money doesn't insure the pool against reclaims. A fixed `pool` can't be rolled out.

`larkspur rollback [NAME]` returns to the weights from before the latest rollout, in waves too. `--now` moves the queries at once. If the old version is short of machines, the rating then falls and the excess is refused
until they boot. If it has none, the new version keeps its weight and goes on answering until the first is up. On a full budget it gives up only what that machine costs.

`rollout ranker/2 --to 10` starts an *arm* with 10% of the shoppers, and `--to 0` ends it. The *control* is the version that last had all the shoppers, or the heaviest once that one has none.

- Shoppers are drawn in groups of 0.5%. The groups are formed anew by each rollout that starts from a single version.

- A few shoppers may send much of the load, so 5% of the shoppers can be 10% of the work. The leader measures that, and rents and rates for the real share. A step that moves a very busy shopper needs the money for all of that shopper's load.

The models in a settings file each get a share of its `demand_qps`. A fixed demand then follows the models' measured shares. A model's part rises within seconds, though its new machines must still boot, and falls over some minutes. Nothing moves while the whole load is over the demand, so a flood takes nothing from the other models.
`larkspur demand` sets the demand of all these models together. With `--model`, it gives one a demand of its own.

Without `--deadline` and `--products`, it is planned for the default model's queries until its own have been measured. `demand`, `floor`, `workload` and `catalog` take `--model NAME`.

`status` shows a version's machines under types such as `ranker/2:cpu`. All versions share a type's quota and price.

## A canary with NaN or infinity

**A canary may give NaN or infinity only where the others do.** Callers get the model's own output either way. NaN, infinity, minus infinity and outputs with no finite value are each compared by themselves, in every floating-point output.

| the canary's answers have one of those | the leader |
| --- | --- |
| over twice as often as the others', beyond chance, and at least 3 times | rolls it back |
| in over twice as large a share of their values as the others', beyond chance | rolls it back |
| 3 times, while it has all the shoppers, and the others' never have | rolls it back, since the others will give no more answers to compare |
| more rarely than that, and the others' never have | compares it again, until a trial has none |

The others' answers count from the rollout's start, and those from before the canary's weight last changed outlast a change of leader. If a version is meant to have more such outputs, as when it masks far more products with minus infinity, roll it out with `--canary 0`.

## Stages and money

| stage | meaning |
| --- | --- |
| requested | saved, and not yet known to be rented. It is *queued* until money and the cloud's rate limit let the leader ask for it |
| booting | rented; no dispatcher has reported it |
| serving | at a dispatcher. It counts in the rating, unless it has been at none for 2 s |
| warned | serving, with a reclaim notice. It counts in the rating until 3 s before its end |
| draining | gets no new batches, and is released once it has none |
| evicted | draining after a budget cut; released within 5 s, or 1 s after a change of leader. It is outside the budget, but nothing is rented with its money |

A request is saved only if everything then fits the budget, so no late call or lagging listing can pass it. The leader repeats a request unchanged, under one token, until the cloud gives an outcome, and retries each failed release by itself.

| event | what happens |
| --- | --- |
| The cloud lists a machine that isn't in the pool | The leader counts it and releases it. It never ends another cluster's, though it may count it |
| The cloud gives a request no outcome | Other machines stand in after 10 s of errors |
| The cluster is founded or restored, or most controllers restart | Nothing is rented until the cloud has been counted |
| The budget no longer pays for a fixed pool | The pool shrinks in proportion, and keeps every further machine that fits. Running machines count at the price that they were rented for |

## Slow and failed machines

A machine that still returns scores has not failed, however slow it is. It gets the batches that it can finish in time, and counts in the rating at its measured speed. One that answers nothing, or nothing in time, leaves the rating after 2 s.

**After 8 s of trouble, the leader rents a replacement,** and releases the machine once the replacement serves. Trouble means answering nothing, falling under half of the profile's speed, or being an outlier. There are three main exceptions:

- A machine that answers nothing, or isn't up a minute after its boot time, is released at once. So is a slow one if the budget has no room for both. Without a demand, a slow one stays if the rest of its type is slow too, or if another type slowed first, since a new one would fare no better.
- If over half of the machines share the trouble, new ones would probably share it too. The leader then waits 13 s, and keeps the old ones while the new ones boot.
- No machine is given up while every call to the cloud fails, or while no dispatcher is heard, which may be only a partition.

A dispatcher's machines leave the rating once it has been silent for 3 s, and are replaced unless they show up at another. A leader that can't reach the cloud, or any dispatcher, hands over within about 5 s to a controller that can.
A type that runs 2% or more off its profile for some seconds is rated and planned by its measured speed, and one whose curve has the wrong shape by its measured times. While the load has a query for each machine every 2 s, each machine gets a batch about once a second, so that its speed is known. One that must rest for over a second to earn credit leaves the rating meanwhile.

## The reserve

The **reserve** is capacity that the rating leaves out, so that queries stay in time on hosts that stall. With a demand, the leader rents it. A new cluster starts with 2.7%, or for a pipeline's models that much for each stage, and the reserve can range from 0 to 25% of the rating, even if that leaves the rating under 80% of the limit.
The leader sizes it to meet a **target** share in time, which `larkspur target` or `in_time_target` sets.

When too many queries are missed, the leader rents one step more, and keeps those machines only if they cure the misses. When few are missed, it slowly gives the reserve back.
It ignores misses that more machines can't cure, such as those of rare long freezes, an overload or a model's failures. So the overall share in time can be under the target.

`status` shows the reserve as `starting` until something calls for a change, `holding` while the target is about met, and `growing` while machines are on their way.
It is `limited` if the budget, the quotas, a fixed pool or the cap allows no more, and `futile` if more machines don't help.

With a fixed pool or no demand, the reserve only lowers the rating. If the budget doesn't reach the reserve, the rating may be under the demand. The baseline policies keep none.

| event | what the leader does |
| --- | --- |
| The cloud refuses a type | It rents other types as *stand-ins*, and asks for that type again after 30 s |
| A launch never comes up, or all of a zone's machines die | It rents stand-ins for that type and zone. One machine probes, on unspent budget, until one comes up |

## Workloads

When the traffic needs more machines, through its sizes, its deadlines or a longer delay, the rating falls within about 6 s, and the leader rents within about 13 s. A few unusual queries can raise the price only so far.
When it has needed fewer for 60 s, the leader releases idle and slow ones first. It swaps to a cheaper type only if that repays the overlap within 5 minutes.
A mix and delay that have lasted 20 s stand through a pause in the load of 60 times as long as they had lasted, and at most an hour.

A class whose deadline the pool can't hold is left out of the rating, with a warning, and tried again after a minute. So is one with under 5% of the products that would take the rating under 80% of the limit.

## A new catalog

`larkspur catalog FILE` changes the catalog while the cluster serves.

- A type that the file lacks is *retiring*. Its machines serve until their replacements are up, and your own until you stop them. On a full budget the swap goes in waves, and never takes the last machine. It lets the rating dip, but not under a fixed demand that is met: it then waits until you raise the budget or lower the demand.
- The type leaves the model's other versions too, so no rollback rents it again. They gain the file's types, unless they have profiles of their own and another type left. Without `--model`, so do the other models that have no profiles of their own. `--model NAME/VERSION` changes that version alone.
- With a real model, a type keeps its `start` and `instance_types` if the file gives none.
- A type with a new curve, slots or burst is measured for 10 s before any of its machines is released. A machine gets no batch larger than the catalog that it was started with allows.
- The change is refused, with the reason, if: no type in use stays and the cloud rents none of the new ones within the budget; the machines in use would no longer meet the shortest deadline; the types that stay would lack the speed, memory or zones that some model needs; a fixed pool names a type that the file lacks; or `features` changes while any machine is in use.
- To rename the types of your own machines: save a catalog with both names, start workers under the new ones, save the final catalog, and stop the old workers. To change `features`: stop your workers, set the budget to 0, save the catalog, and start again.

## Following the load

With `demand auto`, the leader forecasts the load once a second, and sets the demand to the highest of three figures: the forecast plus its headroom, the peak of a recent surge, and any scheduled floor. `larkspur status` shows which *basis* decides, as `trend` or `season`, `surge`, or `floor`.

The **forecast** is the highest load expected within the **lead time**, which is how long new machines take to serve. The **headroom** is a share of 1 to 25% that follows the forecast's recent errors. On shared machines, a trend raises the demand by at most 1% a second beyond what the load needs.

| the load | what the leader does |
| --- | --- |
| is steady | It averages over up to 5 minutes, and keeps the demand about 2% above that |
| steps up | It meets the step after 10 s and a boot, and refuses the excess until then. A shorter blip rents nothing, unless it repeats |
| climbs | It expects the climb to go on, once it has lasted 30 s. It discounts climbs if the last half hour's didn't last |
| falls steadily, or as a season foretold | It follows 10 s behind |
| drops suddenly | It waits 3 minutes before it releases machines |
| *surges* to over 1.25 times its forecast | It keeps those machines for 20 times as long as the load was over, and at most 10 minutes. From the third surge in an hour it keeps them twice as long |
| repeats | It has machines up in time for any rise that came in two of the last three periods, and releases them in between. It finds periods of up to 13 hours, and always consults the day and the week |

So a burst that comes every few minutes is missed once. With a period of over 10 minutes it is missed twice.

A new leader and a restored backup keep what has been learnt, which covers 15 days. Seasons and floors go by the leader's time of day, so keep the controllers' clocks right. One that goes back by over 10 minutes erases that history.

A pipeline with `auto` is forecast in the same way, from the queries that name it, refused ones too. Its lead time is its slowest stage's. Every stage's demand follows at once, so a step takes one boot and not one for each stage.

A **scheduled floor** is the least demand for a time that you know of, such as a sale. The leader orders its machines a lead time and a minute before it starts, and the budget still caps them. Setting one is refused unless the demand is `auto`. If the demand is fixed later, the floor is kept, and has no effect meanwhile.

Models that have a demand in common divide a floor by their declared shares, unless `--model` names one. `larkspur floor` lists the floors. A cluster has up to 64, and where they overlap the highest counts. `--every` is a fixed interval, which doesn't move with daylight saving time.

## Limits and ratings

A machine's **limit** is the most products a second that it can score within a deadline: `slots × sustained_share × max(n / curve(n))`, over the batch sizes n that fit in the deadline. With a `query_time`, a batch also takes that for each of n ÷ the mean size of queries, and for one at least.
A pool's limit is the sum for its machines, in queries of the mean size. With several deadlines, a linear programme shares each type's time among them.
The **floor** of a load is the price of the cheapest pool with that limit, if fractions of machines could be rented.

For the baseline policies it chooses as the KAIROS paper does, and `plan` shows that paper's figure beside the rating.

A rating is what the pool holds:

    rating = limit × efficiency × usable share

| factor | where it comes from |
| --- | --- |
| limit | The profiles, with the speeds and times that a running cluster has measured |
| efficiency | A rehearsal, less 1% if there are several cells, which may be loaded unevenly, and less two standard deviations of the capacity, from `speed_spread` |
| usable share | What the hosts' measured stalls leave: the reserve, or the cost of ending batches earlier by the jitter, whichever is larger. On shared machines, also what loading models leaves |

To **rehearse**, the planner runs the real policy on one cell in virtual time, on the profiles' curves, noise and knees, with the workload's burstiness and delay.
It searches for the highest rate at which at most 0.6% are missed in every 10 s, by queries and by products, and in each class and size quartile. For one or two machines, from 50 queries a second on, the promise's 1% is enough after a trial's first 100 s. Starting credit doesn't count.
Small cells in different zones are rehearsed together, since they pass bursts to each other.

Promise 2 asks for a rating of at least 80% of the limit. **No rating is raised to meet that.** A pool that holds less is rated for less, as on hosts that stall very often, or while a third of a shared pool is loading its first models.

Under 500 queries a second, one burst can break a window, so the rating may be a third lower, and far lower if three of the largest queries would fill the pool. Chance still breaks a window there once in some hours.

A query is *huge* if it has over a tenth of the products that the pool's limit allows in its deadline. Most plans take a few seconds, but one with rare huge queries takes 30 to 60 s.

## Insurance

A plan for a demand provides for losing 30% of its preemptible machines on two minutes' notice, with no more of them for rent. Replacements may be of any type that isn't preemptible, and must boot within 105 s.
They are paid for while the warned machines still are, and those that boot in half that time may come in two waves. The planner rehearses the pool as the reclaim would leave it.

It also provides for losing, as a separate event, the whole of any one preemptible capacity pool. Any other pool may then supply the replacements.

Unspent budget is the first insurance, and costs nothing. If that isn't enough, the planner takes the cheapest pool that is covered, and reports the difference. If no pool is, it takes the cheapest one and says so.

## Pipelines

| a stage's calls | are planned as |
| --- | --- |
| sizes | the callers' lists, cut to the stage's `best` |
| deadlines | the stage's share of the callers'. The shares are the twentieths for which the profiles cost least, and follow a new catalog or version |
| burstiness | for a later stage, clumps of as many calls as one batch of the stage before ends. A GPU's 20 raise `gap_cv` from 1 to 4.5 |

**A pipeline's rating is what its weakest stage holds.** A model's rating is divided as its demand is, so it is the pipeline's demand times the least, over its stages, of the model's rating ÷ the model's demand.
The cluster's own rating is still the sum over the models, and so counts a query once for each stage.

## Dispatchers

A running dispatcher measures its own capacity once it is 40% busy, and the rating follows within about 5 s. So do the cores in `status`, and the figures for an autoscaler.
One that is less busy keeps its last figure, but a low one for only a minute. Until there is one, and in `plan`, a **starting estimate** stands in:

| a dispatcher's main loop takes | for |
| --- | --- |
| 4 µs by the Go client, 10 µs by gRPC, 11 to 14 µs by REST | each query |
| 10 ns, or 24 ns in JSON | each product |
| 20 µs | each batch. Models that share machines make short ones |
| up to 15 µs | each query by the Go client, if several models share machines, since few such queries share a read or a write |
| 150 µs a second | each machine's connection |
| 1.5 to 3.2 ns with TLS, or 95 ns in JSON, over up to 4 cores | each byte of features |

The estimate doesn't know how many callers you have. With hundreds of Go clients of one model, a query costs up to 20 µs more, which only the measurement shows.

Unless the settings say how many, the plan has enough dispatchers to be 60% busy at the pool's limit, and one spare.
With zones, each zone has enough for its load once another is lost. With `auto`, that is for the first pool, and all zones together have enough for the most that the budget buys. By REST or gRPC they may be 80% busy there, since those callers load every dispatcher, and a lightly loaded one takes more CPU for each query.

In a cloud, the network often binds before the CPU. Give the catalog `dispatcher_network_gbit_s`, and each type its `network_gbit_s`, and the plan uses 80% of each. Only the planner reads them, so neither `sim` nor `bench` slows a link.

| `larkspur plan` | dispatchers | cores for each | cores in all, with 3 registrars and 3 controllers |
| --- | --- | --- | --- |
| `peak --scale 0.01 --protocol grpc` | 2 | 1 | 3.5 |
| `peak --scale 0.1 --protocol grpc` | 2 | 2.75 | 7 |
| `peak` | 9 | 1 | 15 |

A machine has one dispatcher, so a pool of a few very fast machines may be rated by its dispatchers. Some dispatchers stand by without machines if the cells would otherwise have under 30. With zones, the zones take turns at the cells, and a pool that needs several gets as many in each zone.

A dispatcher that freezes loses its cell's load meanwhile, so a pool for the Go client gets six cells if it is large enough. With fewer than six, use hosts that don't freeze.

**Adding machines doesn't lower a rating,** beyond the 3% by which rehearsals differ. A few slow machines join a fast one's cell. If there are enough for a cell of their own, the two kinds are rehearsed apart, and their ratings added.

## Zones

A cell passes a burst to another cell, of the same zone if it can. Where a zone has more load than capacity, or no working cell for a model version, its callers send the excess straight to the zones that have room.
So does a tenant that has had its share of its own zone. If the whole pool is short, every zone is filled equally, so all callers share the shortage.

A query that has crossed does so again only if it would otherwise be refused or shortened.

**The leader measures each zone's share of the load, and rents there.** It rents ahead of a steady climb, and releases a zone's spare machines once its share has been lower for 30 s and the new ones serve.

It takes a cheaper machine in another zone only if that saves more than the traffic costs. Traffic is priced at the catalog's `usd_per_gb_between_zones`, for each product's ID, features and score, and each query's `request_bytes`.

A pool has machines in every zone, unless it has fewer machines than zones, and enough dispatchers without any one. With three zones, a majority of the registrars and of the controllers is left.

`plan` prints its price. It needs a demand, and buys as much as the budget and the quotas allow. It doesn't insure against a second zone while one is lost.

1. It spreads a type's machines over all its zones that have the same price, in proportion to their load, or to their cells if callers have no zones. A dearer zone gets at least one machine, unless all dispatchers share a zone. That costs a small pool some traffic.
2. It spreads over types, so that no capacity pool has over a tenth of the spot capacity. It pays up to 1.5% for that by its model, and 3% once rehearsed, and swaps no running machine.

It then buys insurance, starting with that against a dry capacity pool. `plan` gives both costs, in JSON as `insurance.spread_usd_per_hour` and `insurance.cost_usd_per_hour`. Only the first step applies without a demand, or if the budget falls short of it.
A type without zones isn't insured against a dry pool, because the cloud picks its machines from many pools.

A machine joins a dispatcher in its own zone, so cells differ in size as the zones' loads do. It crosses to another zone in these cases:

- The pool is too small for a cell in each zone. It gets those once the traffic that they save is worth more than the capacity that small cells lose.
- Its zone's dispatchers are all down, or too few for its machines.
- A cell would have under 0.6 or over 1.2 times its part of one kind of machine. Types are of one kind if they meet the same deadlines. Where callers have no zones, all cells' parts are equal.

## Metrics and alerts

- `dispatchers_accepting`, which counts those that report, and reach a majority of registrars.
- `certificate_expiry_timestamp_seconds` and `certificate_life_seconds`, of the first to expire in this node's chain. Every role gives them on its health port too.

| metrics | labels |
| --- | --- |
| `model_queries_total` | `model`, `version`; `outcome`: `in_time`, `short`, `refused`, `rejected` (by the model, or by a gateway for inputs that the model doesn't take), `missed` |

A model has about 25 series, and a retired version's are gone within two minutes. A *call* is a batch, and `call_limit_ratio` the concurrency limit.

The counts of queries are the dispatchers' own. They leave out the network to the client, queries that a client ended itself because its
dispatcher died, and the moments without a leader. `queries_total` includes the queries that a gateway ends by itself. A wrong token, an unknown
model and a body that is too large count as `invalid`. A stock query that is scored, and whose ID then turns out to be a duplicate or can't be checked,
counts under both outcomes.

`wanted_machines` is the cheapest mix that is rated for the demand, and `wanted_dispatchers` is what that mix needs, at the capacity that they have measured, with one to spare. `wanted_dispatcher_cores` is the CPU to request for each that you have now. Give either of the first two to an HPA as an external metric with an `averageValue` of 1, or to KEDA:

`deploy/alerts.yml` has example alerts for each promise. A total outage pages, as `LarkspurNoLeader` after 30 s, `LarkspurNoDispatcher` after a minute, or `LarkspurNoMachines` or `LarkspurNothingAnswered` after two. The last two cover each model too. A first boot of over 2 minutes pages, and a budget of 0 doesn't count as having no machines.

Each version of each model is judged by its own rating, here and on the dashboard, since `rated_qps` is a sum that can hide an overload.
`LarkspurLoadAboveRating` names a version that gets more than its rating, and `LarkspurLateAtRatedLoad` one that is within it and has under 99% in time. With under 10 misses a minute, it goes by half an hour.
`LarkspurModelFailsToLoad` and `LarkspurModelInTooFewZones` name a model on shared machines.
`LarkspurRegistrarsAwaitYourWord` pages at once while `members_await_operator` is 1, since only your word may end that wait. `LarkspurKeptIDsAddUp` opens a ticket once kept IDs have taken a 64th of a registrar's memory for 5 minutes.
`LarkspurOtherConfiguration` pages while `other_configs` is over 0, since those machines give no answer in their version's name.
`LarkspurWorkerUnwell` and `LarkspurRegistrarStalled` name the node at fault, after 45 s. A worker of your own that has crashed, frozen or lost its model server is named for 10 minutes. A `reserve_state` of `limited` or `futile` for 10 minutes is worth an alert of your own.
