# What the pool is rented for

**Problem.** One measured mix set both the rating and the plan, and the plan multiplied it by the whole demand. So any client
could resize the pool. Six seconds of one-product queries took `tiny-burst.yaml` from 38 machines to 24 small boxes, and 43,336 queries
were missed while the others booted again. Ten queries a second of 10,000 products, on an otherwise idle cluster with a demand of 1,500,
were taken for 1,500 a second of them, and the spend went from $2.28 an hour to the whole budget of $13.

The rating and the plan want different things. A rating must be true within 10 s of a change. A machine takes a minute to get back,
and belongs to every client.

## Options

| option | tiny burst | ten huge queries a second | why not |
| --- | --- | --- | --- |
| Wait longer before adopting a mix | fixed, if the burst is shorter than the wait | $13, later | The rating would be false meanwhile. Not built |
| Fill one mix up to the demand with declared queries | needs a floor as well | about as below | The rating would describe traffic that isn't there. With queries 20 times larger at a tenth of the demand, it would be six times too high. Not built |
| Rent for the declared mix, and for the measured one at its own rate only | fixed | cheapest | The other clients find no room when they come back. Not built |
| **Three workloads: declared, rated and planned** | no machine released, none missed | $3.71 | |

The planned workload follows the rated one by these rules. Each stops one kind of input.

| rule | without it |
| --- | --- |
| With a fixed demand, the pool holds the declared workload too | a lasting flood of small queries, or of long deadlines, releases machines |
| More machines only after 6 s in which the rated mix stood, and fewer only after 60 s | a burst of huge queries rents machines that arrive after it |
| A mix is multiplied up to the demand only if a tenth of the demand, in queries, is unlike the declared mix. Otherwise it counts at its own rate | the five-fold spend |
| No lighter mix while the load is 15% over the demand | a flood dilutes a real, heavier mix, and the machines for that go |
| A few odd queries may make the pool at most 1.75 times as dear, or a third more than their work if that is more, with an automatic demand too | ten queries a second of 10,000 products within 25 ms took $2.28 to $9.18. It is now $5.47 |

## What it costs

- A heavier mix from a flood or from an odd client is ordered after 11 to 13 s, and was after 5. A general change, in a tenth of the demand or more and within
  1.15 times its queries and twice its products, doesn't wait. The rating falls as early as before.
- A real, lighter mix no longer makes the pool cheaper under a fixed demand, until the operator runs `larkspur workload --accept-mix`.
- A change in very few queries can't be told from one odd client. If the load then steps up to the demand, the pool is short
  until more machines have booted. [T16](bugs/t16-mix-of-a-light-load.md) narrowed that to 1% of the demand.

## What I had wrong

- I expected the test of the mean to notice when rare huge queries stop. It allows for their variance, so it took minutes, and
  the long window then averaged the old traffic with the new. Missing sizes are now looked for directly, and the last ten windows are tested alone.
- At ten queries a second a window of 100 takes 10 s, so the rating fell after 23 s. Twenty heavy queries now close one.

## Left

Queries that are too large for the pool to hold at any rate still take the rating near 0 while they are in the measured mix. Nothing is
refused or released because of that, and a fixed demand stays promised, but the figure then says little about the other clients.
