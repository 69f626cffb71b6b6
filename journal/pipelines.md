# Pipelines on a query's path

**Problem.** A ranking team had to write top K, two stages and a fallback in its callers. Two stages took two round trips, the page's ID made the second a duplicate, and no deadline or budget covered both.

## Where a pipeline runs

| option | result |
| --- | --- |
| In the gateway, and again in the Go client | Not built. It is written twice, and the Go client would send the second stage's rows again |
| Every stage goes to the dispatcher's own cell, which passes on what it lacks | Not built. The heavy model's load would follow the light model's weights |
| Every stage goes through a router | Not built. The whole list would be framed again, and every dispatcher would need a router for plain top K |
| **Where a cell opens a query. The first stage is a direct call to that cell, and later ones go through a router** | Chosen. Every protocol reaches a cell there, so one test of the query's target serves them all |

A cluster without pipelines gets no router and no hook. `BenchmarkReservedQuery` has no allocation before or after. Run as pairs on one core, its CPU time changed by +0.3, +0.7 and −0.1% with the new fields on the wire, and by −0.8, +0.2 and −0.1% with the runner.

**K shrinks by the code for short answers.** A later stage gets its rows with the best first and a least count, so a cell that cuts the list has shrunk K. Nothing new decides when.

In virtual time, with four heavy machines and a deadline of 60 ms (`TestInAnOverloadKShrinksAndThenTheFallbackAnswers`), the shares in time were:

| pipeline | load, of the heavy machines' limit | in full | shrunk | from the fallback |
| --- | --- | --- | --- | --- |
| best 40, least 10, the first stage as fallback | 2 | 4% | 96% | 0 |
| the same | 6 | 0.2% | 61.5% | 38.3% |
| best 40, no least | 2 | 47.8% | 0 | 52.2% |
| one stage, and another model as fallback | 2 | 49.8% | 0 | 50.2% |

**Names.** The parameter is `top_products`. Earlier releases passed `top_k` on to the model, and models do use that name. A pipeline always calls its output `scores`, or a caller that reads the heavy model's output by name would break just when the fallback answers.

## Time

Each call has exactly its stage's share as its deadline. What it lacks of that is given as a way back, so the first stage's time never looks like waiting, and the measured mix has one deadline for each model.

Giving the last stage all the time that is left (`pipelines-leftover-time.patch`) lost. In `sim two-stage-overload --scale 0.1` it scored 1.2% more queries in full, but raised the median from 39.4 to 46.3 ms and the 99th percentile from 51.2 to 58.3. At the rated load it changed only the latency.

## Refusing a later stage's excess at once

With no fallback, the heavy stage's refusals came after the first stage had run, which is too late for `2.shedding`. Of the queries not refused at once, 32 to 84% were in time. `window.go` bounds the queries under way.

| law | result |
| --- | --- |
| −1 for a refusal, +0.002 for an answer, +1 while the stage takes under half its time | 98.5 to 99.6% in time. A mean over a few queries took chance for room |
| A mean over at least 32, smaller steps, and an earlier start | 99.3 to 99.8%. But in `sim` the window stayed small after a flood, and only 83 to 93% were in time at the rated load for 15 s |
| Lift it when the answers have paid for that, and drop the slow growth | Goodput fell to 77% of the rating |
| **Also grow it until the stage is 0.87 as slow as when it refused** | 99.3 to 99.5%, at 94 to 97% of the machines' limit. Seven simulated floods of 1.2 and 2 times the rating, at four scales, kept every promise. With 0.9, and 1.5 times as many lifts, one of five broke `2.shedding`. With 0.8, goodput was only 98% of the rating |

**Wrong guesses.** A refused query looked like exactly one too many. But a cell that loses patience refuses everything for 30 ms, which took a window from 118 to 27 where about 65 was right.
The early refusals were first counted as misses of the light model, whose rating then fell by 18%. That also hid the stuck window, since the rated load had become an overload.
The first test passed without any window, because its first stage was so quick that every refusal counted as at once.

## Selecting the best

Quickselect and a sort took 11.5 to 12.2 µs for the best 100 of 1,000, on a busy host. A bound from 48 samples and a radix sort take 7.5 to 8.3, since they leave few branches to mispredict.

Making keys only for the rows that pass the bound (`pipelines-quicker-selection.patch`) saved 9 to 20% more, side by side on one core. That is under 3% of a dispatcher, for a second path, so it was left out.

## Why `bench two-stage` had 30% in time

We suspected the bench's callers and workers. But at a quarter of the scale, with 8 of 32 cores busy, only 77% were in time, and the four dispatchers' loops were 80% busy. **The plan knew nothing of a pipeline's own work.** It put a query at 22 µs, for two plain calls, and a loop takes 50 to 56.
The simulator doesn't charge for that work either, so it had 99.98%.

| share of the dispatchers' profile | |
| --- | --- |
| system calls | 21% |
| selecting the best of both stages | 18% |
| admitting the two calls | 14% |
| taking their rows, and sending the second call | 9% |

These are single runs of 8 to 10 s, on a virtual machine with 32 AMD EPYC cores.

| scale | design | dispatchers | their cores | in time and in full |
| --- | --- | --- | --- | --- |
| 0.25 | as it was | 4 | 3.7 | 76.9% |
| 0.5 | | 7 | 6.8 | 57.3% |
| 1 | | 13 | 11.1 | 31.0% |
| 0.25 | every stage is cut into cells for the whole pipeline's work, 60% busy | 11 | 6.6 | 92.6%, with 1.5 cores withheld |
| 0.5 | | 20 | 13.1 | 87.0% |
| 1 | | 38 | 14.2 | 8.8%, with 5 cores withheld |
| 0.25 | the same, 80% busy | 9 | 4.9 | 99.98% |
| 0.4 | | 13 | 8.3 | 99.87% |
| 0.5 | | 16 | 11.0 | 99.33% |
| 0.25 | six dispatchers, each with a cell of both stages | 6 | 5.5 | 99.97% |
| 0.25 | those, and a later call stays in its dispatcher's own cell | 6 | 5.2 | 95.4% |

Keeping the later call at home saves 5% of the CPU. But one small cell then gets each clump of calls by itself, and the fallback answered a twentieth.
Cutting the heavy model finely costs machines for the same reason: 0.251 of the heavy model alone at scale 0.1, where one cell costs 0.24.

**So the first stage's pool bears the work, since the pipeline runs where that cell is.** Its queries count for 8 µs a stage, and 12 ns a product, more. A later stage keeps its few large cells, and the plan has a dispatcher for each cell of either.

These are three runs each of 15 s, at `bfff9188`. The build read the planner's rehearsals from files, only to start sooner. The machines cost what they did before.

| scale | dispatchers | busy cores | in time and in full, % | runs that kept every promise |
| --- | --- | --- | --- | --- |
| 0.3 | 10 | 8.9 to 9.9 | 99.97, 99.96, 99.96 | 3 |
| 0.4 | 14 | 13.5 to 15.0 | 99.47, 99.96, 99.96 | 2 |
| 0.5 | 16 | 17.7 to 18.0 | 99.54, 99.49, 99.83 | 1 |

The others broke only `2.group`, and in each a generator had lagged by 31 to 41 ms. **The full scale would take about 36 cores,** so one such host can't play it, and it wasn't played again.

**The slow start is the planner's.** A stage with clumps is rehearsed on up to 1.3 million queries a trial, which takes 25 to 30 s. The bench does that once, and the leader again. Nearly three quarters of it is `plan.holds`, which lists every slot for each admission. That is not fixed.

## Latency, and what stands in the way

`tools/two-stages/run.sh -deadline 60ms -rounds 150`, on a quiet host of 32 cores: LightGBM on the list, and then an ONNX model on the best 100. Each figure is one run's median, less that of two calls straight to the servers.

| products | two direct calls | Go client | gRPC | REST | two calls through the cluster, by REST |
| --- | --- | --- | --- | --- | --- |
| 800 | 4.24, 4.12, 4.01 ms | +2.26, +2.01, +1.96 | +3.22, +2.57, +2.26 | +2.64, +2.04, +1.95 | +2.18, +1.92, +1.88 |
| 300 | 3.18, 2.99, 2.84 ms | +2.12, +1.88, +2.06 | +2.30, +2.03, +2.19 | +1.90, +1.60, +1.74 | +1.97, +1.68, +1.74 |

The aim was +1.5 ms, and it is missed. One plain call through an idle cluster adds 0.85 to 1.1 ms there, and a pipeline makes two. It saves the caller's second trip, which on loopback is worth no more than its own hop between two cells.
The pipeline's code had about 2.5% of the cluster's CPU in a profile. The rest is probably the dozen wake-ups of idle threads on the way, which have not been timed one by one.
With a noisy profile, the policy also cut one query into two or three batches for the same single slot, each with its fixed cost.
