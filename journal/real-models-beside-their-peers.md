# Real models beside their peers

**Problem.** A heavy ranker gained nothing over HAProxy, and a fast machine less than direct calls to its own batcher. The aims were 1.0 of HAProxy for whole queries, 1.5 on servers whose speeds differ fourfold, and 1.0 of direct calls.
Ratings were to be 0.8 to 1.02 of the measured limit.

## The method

`tools/leastconn/table.sh` ran the rows side by side on a 32-core virtual machine, three times. A rate holds if 99% of a trial of 3 s is in time. That is about a thousand queries for the trees, so one burst moves a result by a tenth.
Every answer was compared with a direct call's, and none differed. HAProxy is also tried without the slow servers. With them and `maxconn 2`, it once held only 61 a second, since a slow server is late with each large query.

## The trees' profile was wrong

| larkspur and its best peer, with no sample | runs |
| --- | --- |
| whole queries, two equal servers | 322 and 386; 314 and 373; 360 and 373 |
| speeds 1, 1, 0.25 and 0.25, 32 features | 329 and 411; 392 and 436; 421 and 382 |
| the same, 301 features | 352 and 281; 377 and 294; one run didn't end |

Every pool was rated at about 1.5 times what it held, or more, and its speeds read 0.6 under load. I blamed neighbouring cores for two rounds. But HAProxy's servers were as slow.
The cause is the values: for 1,000 rows the trees take 10.0 ms on numbers from 0 to 1, and 15.8 ms on normal ones, whose branches are harder to predict. With 301 features it is 9.5 and 16.2.

| option | outcome |
| --- | --- |
| make up normal numbers | Not built. A float may be an index, and a negative one can crash a GPU's server. Nor are real features normal |
| **say so, and give the example a sample** | Built. Without one the rating is still too high until load comes |

The rows have not been run again with the sample.

## A fast machine

[The manual](../docs/accelerators.md#against-the-servers-own-batcher) has the figures.

| slots | IDs only | 128 features |
| --- | --- | --- |
| as `profile` chose, on a busier host | 25,928, with 4 | 4,568, with 1 |
| 8 and 6 | 30,710 to 34,010 | 12,054 and 16,523 |

A slot is held from the start of a call until its answer is read, so more slots than instances is how the next batch gets to the server early. Sending one call ahead of the slots was not built: a slot is also
the limit that keeps a server within its memory, and tells which batch crashed it. With those slots the rating overshot, to 56,047 and 32,100. That is [fixed](bugs/more-slots-than-instances-over-rated.md).

## Ratings, with each server on cores of its own

[The manual](../docs/accelerators.md#ratings-against-measured-limits) has the three quiet runs of six. The first two came before the knee's test counted products, which only `tools/batcher` showed.

- **The stand-in** was at 1.11, and is at 0.79 to 0.95. Its server no longer shares cores with the cluster, the steps are finer, and [its slots are judged rightly](bugs/more-slots-than-instances-over-rated.md). The three weren't measured apart.
- **`tools/batcher`** fell to 0.38 of its rating at 0.8 and 0.95 of it, and stayed there, in both earlier runs. That fits a [false knee](bugs/competing-slots-taken-for-a-knee.md), but wasn't traced. In the last run it held 1.1 times its rating.
  It still had only 73 to 75% in time at 0.8 and 0.9, where it was twice found degraded for a second. That cause is unknown.
- **DCN and the trees** are CPU-bound, and their ratings moved between 0.56 and 1.26 of the first within one run. The other rows were loading the same host, so neighbours are the likely cause. One run's rating can't be within a fifth of a limit that moves by more.
  Both were also profiled on made-up values: IDs of 0 and 1, and numbers from 0 to 1. With a sample the trees were at 0.77 and under 0.7 when idle, and at 0.88 and under 1.11 at the limit.
- **The sequence model** is one server that is rated for hours, and tested for 4 s. [Chance](small-pools-of-real-models.md#what-stands-in-the-way) is the likely gap.

## What stands in the way

- **Whole queries.** The worker shares its server's core, and takes 6.5% of it. Its profile is flat: a quarter is the kernel's sending, and an eighth switches of process. With the workers on the balancer's cores, one run held 321 against HAProxy's 310.
- **Unequal servers.** The two slow ones add a quarter to what the fast ones score, and HAProxy can leave them out. So 1.5 needs a pool whose slow servers are most of it.
- **IDs only.** Direct calls reach 93% of the stand-in's own limit, with under half of its cores. No front can have more than 1.08 of that.
- **Wide rows.** The worker makes no copy of its own. The kernel's two, with the pages that they need, are three quarters of its time, and cost about as much as the server's reading. So on the same cores it has about half the rate.
  Only memory that is shared with the server would remove one. Triton has an extension for that, which is not built, since there was no Triton to try it on.
