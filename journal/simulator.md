# The simulator

**Problem.** Policies have to be tuned, a day has to be billed and hundreds of fault schedules have to be played, at a million
queries a second of wall time. A separate model of the cluster would be fast, but would not test the code that ships.

**Choice.** Every role is written against `node.Env`, and the simulator is a second implementation of it. Frames are really
encoded and parsed. Most queries carry a size and no products, since a simulated machine's time depends on nothing else.

## Speed

All figures are `--policy pack` on a 32-core AMD EPYC virtual machine, one run each, with other work beside it (load 11 to
over 70). They show directions, not precise ratios.

One thread did about 210,000 queries a second on `peak` at scale 0.1 and on `day`, and 129,000 at scale 1. **The guess was
that the event queue would be the cost, and it was wrong.** The timer heap took 5 to 9%, no function took more than 7% by itself, and
the rest was role code, much of it on lines that only wait for memory. No tuning of the queue gets five times from that.

So nodes are grouped in lanes that advance one 0.5 ms hop at a time, side by side. Nothing sent in a hop can arrive within it,
so no lane has to be rolled back. The lanes follow from the scenario, so the result doesn't depend on the number of threads.

| `peak` at scale 1 | queries a second |
| --- | --- |
| one thread, 10 s | 129,000 |
| a lane for each dispatcher, as many for workers, and some for registrars and clients; 16 threads, 20 s | 463,000 |
| workers in their dispatcher's lane, 14 threads, 20 s | 511,000 |
| the same, with the heap on huge pages | 737,000 |
| workers in lanes of their own, huge pages, 21 threads, 20 s | 675,000 |
| **the same with less frequent garbage collection, over the whole 60 s** | **1,003,000** |

The first seconds are the slowest, as the registrars' tables grow. At scale 0.1, separate lanes for workers gave 378,000 and
shared ones 299,000. At scale 1 the two were close. Separate lanes stayed: they win at the smaller scale, and the simulator
needn't know where a worker will attach.

**The goal is met only at full scale.** At scale 0.1 a hop holds 15 queries, and gives 400,000 a second. `day` at scale 0.01
holds about one, so it stays on one thread: the whole day took 468 s, or 320,000 a second.

## What random faults found

The first 120 schedules had 13 failures, although `faults`, `reclaim` and `overload` already passed.

| symptom | cause |
| --- | --- |
| second responses | The client ended a query itself but kept the connection. Replies held by a short partition or a pause then arrived. It now hangs up |
| 150 ms of misses for each registrar in a rolling restart | The next one stopped as soon as the last began to vote, before dispatchers knew |
| 98.9% of admitted queries in time, in one small overloaded cell | Not traced. It didn't recur on later builds |

Later builds were given 600 schedules twice. One passed them all. The next failed three (one at a time, seeds 166, 170 and 180),
which are **still open**: on 33 to 41 small boxes, with a 45 ms deadline and a tenth of the queries at 2,000 products, the rating is
78 to 80% of the limit, just under the 80% that promise 2 asks for.
