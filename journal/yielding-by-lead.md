# Shared models in floods and overloads

## The problem

When every shared model was overloaded, one got far less than its rating, and 6% of what was admitted expired. To see how general that was, I drew 60 floods of one model and 20 overloads of all: 3 to 30 models, three catalogs, with and without zones, tenants and short answers, on 6 to 86 machines. **24 of the 80 broke promise 2.** The worst had 49% in time for a model, 74% of the rated goodput, and 91% of what was admitted.

## Causes

| cause | the change |
| --- | --- |
| Crowding was a share of the mean deadline, and the delay of yielding a share of the longest. With a class of 3 s, that allowed 160 ms of waiting work ahead of queries that had 120 ms | Both go by the shortest deadline |
| A version yielded by what it was sent. Where all are sent too much, that says nothing | It yields by its *lead*: how full its rating's leaky bucket of admitted work is |
| A query that takes no short answer was refused without starting the cuts | It starts them, and gets the room that they make |
| A tenant's debt in each model and cell outlasted an overload, since the machines' busy share lags | A version with no lead lends time as soon as its machines aren't crowded |
| A long batch began just before a query of a version with two slots ran out of time | The batch is cut to leave it that time |
| Only some cells counted a tenant's flood as lent. The rest passed for a rise of the model's share, which took 15% from the others | Lent load counts towards the overload in which shares stay |
| A flood of small queries became the model's mix, and raised its rating while it refused | That mix isn't adopted in an overload, as in a pool of one model |
| A cell kept and cut a query because the other cells' noisy demand for that version said that they were full | It passes the query on unless they have just refused or cut one |

## Trials

Each row is one run of the 23 hardest cases. The second figure sums each broken clause's shortfall in points, up to 10 each.

| build | broken | shortfall |
| --- | --- | --- |
| the controller's changes alone | 15 | 66.9 |
| and the shortest deadline | 15 | 27.3 |
| and the lead | 13 | 15.5 |
| and any query starts the cuts | 11 | 14.9 |
| and half the delay | 11 | 13.5 |

The shorter batches took one small pool's expired queries from 297 to 181. With every change but the last, 14 of 86 cases broke the promise.

## What lost

- **Holding a version with no lead to no cuts at all.** The second after a flood went from 97.0 to 98.4% for that model, but three more cases refused before they had cut.
- **A low limit of crowding for a version with a lead, while it cuts.** It protects a flood's neighbours, but among tenants the lead may be another's. So only queries with no tenant have it.
- **Refusing a version with a lead from a crowding of 0.11, and not 0.18.** None of the 80 cases showed its harm. In `many-models --scale 0.1` the model whose share rises is over its rating for seconds, and had 97.4 to 98.7% with three seeds. So the lead now only takes back the room that a version without one has gained. `TestAQuietSharedModelIsServedWhileItsRatingCatchesUpWithItsShare` shows it.
- **More urgency for versions with few slots.** At 1.6 gaps and not 0.5, more queries expired.
- **Three cells for `many-models --scale 0.1`.** On real processes its one cell's dispatcher takes most of a core, over half of it in the kernel: 200 clients get nearly every reply in a write of its own. Three cells of 15 machines would end that, for 2% more. But in the simulator six models then had windows of 97 to 99%, where one cell keeps every promise.

## What is left

- The flooded model's own lists are cut for about half a second after its flood. For a quiet model that is over 1% of a window.
- In a mild overload of a cell with under a dozen slots, 1 to 2% are refused while other lists are whole.
- Cells of three or four accelerators with 30 models lose 1 to 2% of a model's products in the queue, with no flood.
- A tenant whose flood of a small model is within its share of the whole pool is owed 99% by one clause, and only that model's rating by another. It gets what that model's copies can score, which was 19%.
- A flood that takes the hosts' CPU delays every model's frames alike. Parking spares a small model's machines, and can't spare it that.

`lab/sim/known_sharing_test.go` shows each. These three are older:

- **A share that rises faster than copies load or machines boot.** In `ALargeModelThatSoonBecomesTheBusiest` the rise starts at 5 s, and outgrows the copies at 18 s. A copy takes 18 s to load, so it would have had to be ordered before the rise began. The misses end at 27 s. Only a pool that kept every model ready for the whole demand could cover any swap, which on machines of their own multiplies the bill by the number of models.
- **Copies that displace each other for good.** Seed 247 now comes to rest, by luck. Of the seeds from 150, the first that doesn't is 1,263, where three versions take one place in turn. I take each to have lost that cell as a home once it has loaded there, and didn't try a fix.
- **Random schedules on small shared pools.** One that I traced had a zone's cell come back and get all of that zone's load at once, which the last change above mends. In another run of it, a model was over its rating in one cell for a second, and within it in the pool.
