# Spilling between zones

**Problem.** Routers ignored zones, so over three zones two thirds of the bytes crossed. `sim wide-rows --scale 0.1` gave a `cross_zone_share` of 0.659, and $2,078 a billion answers all-in, of which $412 was machines.
Sending every query to its own zone is easy. The hard part is a zone that has more load than capacity: it should send away just its excess, to zones that have room, and stop when the cause ends.

## The designs

All figures are from the simulator, one run each. Three equal zones have 88 `small` machines of the `wide-rows` catalog each at scale 0.1, and 880 at scale 1. There are 120 clients, and a run lasts 30 s at the pool's rating.

- *even*: a third of the load in each zone.
- *skewed*: 0.45, 0.35 and 0.2.
- *step*: even, then 0.8, 0.1 and 0.1 from 10 s to 20 s, with no ramp.
- *overload*: 0.6, 0.25 and 0.15, at 1.5 times the rating.

Each cell has the worst zone's share in time, and `cross_zone_share`.

| design | even | skewed | step | skewed, scale 1 | step, scale 1 | overload |
| --- | --- | --- | --- | --- | --- | --- |
| A. Routers stay in the zone, and a cell passes on what it can't admit | 100%, 0.001 | 99.98%, 0.104 | 100%, 0.148 | 99.65%, 0.119 | 99.96%, 0.149 | 49%, 0.058, and breaks `2.goodput` |
| B. Routers spill by measured demand, and cells pass nothing on | 100%, 0.001 | 99.94%, 0.109 | 99.59%, 0.151 | 100%, 0.115 | 99.58%, 0.151 | 72%, 0.257 |
| **C. Both** | 100%, 0.001 | 100%, 0.109 | 99.997%, 0.153 | 100%, 0.115 | 99.96%, 0.153 | 72%, 0.261 |
| D. As C, but no zone is filled past its capacity | 100%, 0.001 | 100%, 0.110 | 99.996%, 0.154 | not run | not run | 59%, 0.142 |

A did better than I expected. But the full zone's cells run at their limit, with a p99 of 57.5 ms against 56.8, and their dispatchers carry every spilled byte twice, which the simulator doesn't charge for. Their writes rose by 20 to 24% at scale 1.
In an overload it leaves machines idle, since a cell that refuses a twentieth gets no more guests. B is exact in the steady state, and late after a step. C stands. A and B are its two halves: for A, make `survey.spill` return 0, and for B, keep `readiness.spills` false.
D was a throwaway edit of `surveyZones`, which capped the level at `fullLoad`.

**C or D is a real choice.** While the pool has room for its load they are the same, and no zone's callers suffer for another's. Above that, D gave the three zones 59%, 94% and 92%, and C gave 74%, 72% and 85%.
I chose C because zones then change only what is paid for traffic. Short answers need it too: under D one zone could refuse while another answered in full.

## How B works

A cell measures its *demand*, which is all that its own zone's callers have for it. Each query carries one byte: the share of such queries that its router sends elsewhere, or a mark that it is a guest. So a query that stands for two counts twice, and a guest not at all.
What is measured therefore doesn't depend on what routers do about it, and there is no feedback loop. A new client has the right split with its first ping, and a fall in a cell's weight moves the split at once.

I first meant to add the spill to leveling, as one more integrator in each router. I dropped that unbuilt: it would have needed every version's work in every ping, and a client that sends little would never have converged.

| choice | evidence |
| --- | --- |
| A zone keeps its load up to 0.99 of its weight | With an early build, *skewed* crossed 0.116, 0.115, 0.107 and 0.105 at 0.95, 0.97, 0.99 and 1.02. The worst zone had 99.94% up to 0.99, and 99.82% at 1.02 |
| Demand is averaged over 2,000 queries, within 0.4 to 2 s | By arithmetic, that leaves 2% of noise in a small cell. *even* crosses 0.001 |
| Among zones a cell passes on from its first excess, and not after 0.5% | A rolling restart of three one-cell zones missed 333 queries, against none without zones: a cell that has its first machines back gets its whole zone's load. This made it 56, and *step* went from 99.72% to 99.87% |
| A step in demand is followed at once, and a relay passes over a cell that has just refused | Together they took *step* to 99.997%, and the restart's worst zone from 99.96% to 99.996%. The second alone took a step in a zone of two cells from 97.0% to over 99.5%: each cell had passed its excess to the other |

## Two rules that were wrong

**"A query crosses once."** Three of the first 25 random schedules with zones left one zone's callers at 98.5 to 99.0%. In the one that I traced, that zone had no cell, so all its queries had crossed already, and they alone were refused in a full cell's bursts.
Such a query now goes to another cell of the zone that it is in, and crosses again only if there is none with room. That schedule's worst zone went from 98.74% to 99.80%, and its crossing from 0.747 to 0.758.

**"Equally full cells are fair to tenants."** Each cell divides only its own machines. A tenant that was owed half of the pool, sent 37% of it and sat in one zone got 66% in time while another flooded every zone.
A cell now sends a query that is over its tenant's share to another zone, however full, for as long as such tries succeed. At most one try in 100 such queries may fail. The tenant then keeps 99%, and about 3% of the flood crosses.

## Costs

- A query has one byte more, and a ping's answer up to 33.
- Among zones every dispatcher keeps its relay open, which is one more connection to each peer. Most are pinged every 4 s.
- `peak` gave the same cost, latencies and writes at scales 0.1 and 1.

## Not covered

`sim` still routes stock callers as Go clients. A caller's hop to a gateway of its own zone crosses nothing, and the gateway's router is the same code, so the bytes between zones are the same while every zone has a gateway. The tests of package `dispatch` play both kinds of router.
