# Operators see each model

## The problem

With 100 models, `status` printed 300 lines in the order of the list, and no view had a model's latency. A model with 2 queries a second was judged by one second, so it was red or empty by chance.
The leader kept totals for the first 512 versions and 64 types that it saw. `many-models` renews a model every 12 s, so after about 80 minutes new versions had no metrics, and no alert could name them.

## Decisions

| question | options | choice |
| --- | --- | --- |
| Which totals to keep | A higher cap fails later in the same way. Dropping idle ones would reset a quiet model's counters | Once a minute, drop the versions, types and tenants that the configuration no longer has |
| A version's latency in a summary | The cluster's histogram has about 80 buckets up to 60 ms, for each version, four times a second | Half the resolution, and only from the first bucket in use to the last |
| Its latency in the metrics | A histogram adds 22 series to each version's 25 | Two gauges, over 30 s. They can't be summed over versions |
| Who ranks the models | The command and the page could each sort | The leader gives each a rank and its trouble. The JSON keeps the list's order, since its first model is the default one |
| When a small model pages | One miss in a minute's 60 queries is under 99%. A bound by chance would hide a lasting 98.7% at 100 queries a second | Under 10 misses a minute, the half hour must be under 99% too |

Measured with `bench` on three busy cores, with 1,000 shared models and 2,000 queries a second. Each is the time for curl, in two tries:

| request | size | time |
| --- | --- | --- |
| `/metrics`, with 24,400 series | 1.8 MB | 122 and 146 ms. `BenchmarkScrapeOfAThousandModels` takes 82 ms for the part that is off the leader's goroutine |
| the status | 0.7 MB | 29 and 34 ms, so the page then asks every 5 s |
| a gateway's statistics | 0.4 MB | 17 and 38 ms |

## A figure for an autoscaler

Teams that keep their own Deployments want a number of replicas. Load over rating says only how much more, and not of which type, and it rises when a pod dies, though the Deployment already replaces that.
So the leader asks its own planner what it would rent with no budget, starting from its last answer, or from the machines that run. The rules that keep a rented pool from swapping for a near tie then steady the figure too, also across a change of leader.
It plans again only when the pool's settings change, on one goroutine, and saves nothing. While it doesn't know, it gives no series: a 0 would stop every pod.
No real HPA or KEDA was run. The tests follow the figure with a stand-in.
