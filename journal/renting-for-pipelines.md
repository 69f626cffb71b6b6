# Renting for pipelines

## The problem

A pipeline sends each of its models other sizes and deadlines than its callers send. The planner, the scaler, the budget and the placing of copies all work from one model's demand and workload. The question was how little of that had to learn of pipelines.

## Options

| option | for | against |
| --- | --- | --- |
| Let each model measure its calls, and declare nothing | No code | A new pipeline starts with no machines. Under `auto`, the second stage sees a surge only once the first has machines for it: one boot for each stage |
| Give a pipeline a `share`, and make each stage a sharer of the common demand | Reuses the following of shares | That divides a demand by counts of queries, and a stage's calls can't be moved between models. A command that changes one model's demand would have to undo the sum |
| Keep a model's own demand as it is, and add the pipelines' wherever it is read | Edits and exports stay as they are | A demand of 0 means "the whole budget" in many places, and a stage's own demand is usually 0 |
| **Save the sums as the model's traffic, and keep the operator's part beside them** | Nothing that measures, plans or rates changes | Edits and exports must read the operator's part |

The last is built (`store/feed.go`). The sums are a function of the settings, which is worked out after each edit and each sample. A random test of files and commands checks that a second call changes nothing, and that every export is faithful. It found [an older bug](bugs/a-common-demand-without-bound.md).

An automatic demand follows the pipeline's own queries. In the simulator a step from 1,500 to 3,000 a second was met within 50 s, on own and on shared machines. That is 10 s to believe it and one boot of 30 s.

## What the first version got wrong

I expected that sizes and deadlines were all that a stage changes. On small CPUs that held: 100% in time. On GPUs it didn't.

| `sim two-stage --scale 0.1`, 46 to 48 GPUs | in time |
| --- | --- |
| stages planned as Poisson arrivals | 90.5% |
| the heavy model alone, with the same calls from clients | 99.99% |
| the second stage declared with `gap_cv` 3; 4.5; 6 | 99.99% each, on 46; 47; 48 machines |

A GPU ends about 20 first calls at once, and the second stage's cell took each such clump for a backlog. The cell sizes its queue from the declared `gap_cv`, so the fix is to declare it: its square grows by the calls in one batch of the stage before. That costs 2% more machines.

A stage also has only half of the deadline to get over a stall, and two stages' misses add. So its pool starts with the reserve once for each stage, 5.4% for two. With stalls of 10 ms each second and 25 ms each 10 s on every node, at the rating:

| 90 s, 3,000 queries a second | in time | worst 10 s |
| --- | --- | --- |
| one model with the whole 60 ms | 99.94% | 99.81% |
| two stages, a reserve of 2.7% | 98.92% | 96.91% |
| two stages, 5.4% | 99.23% | 98.47% |

## The built-in scenario

Lists of 1,000 products, 300,000 a second, and the heavy model on the best 100. The prices are `plan`'s.

| machines | the heavy model alone | two stages | ratio | batches a second, estimated |
| --- | --- | --- | --- | --- |
| `peak`'s types without quotas, which gives small CPUs | $1,828 | $383 | 0.209 | 250,000 |
| `peak`'s accelerator alone | $2,383 | $586 before the two changes above | 0.246 | 45,000 |
| the GPU of `gpu-fleet` | $2,117 | $472 | 0.223 | 45,000 |

The floor is 0.2. I first built the scenario on the CPUs. Its 6,500 machines and their short batches are more than one 32-core host can play: 3.6% were in time, with 27 cores busy. It stays as `extra/two-stage-cpus.yaml`.

`peak`'s accelerator takes 6 ms for any batch, which leaves a stage of 30 ms no room. One model alone on 56 of them, with that deadline, had 98.7% in time at its rating, since the network took 4 ms and the plan allows 2. Two stages had 95.8%, and 97.9% with the clumps declared. That is a limit of the rating at short deadlines, and not of pipelines.

So `two-stage` runs on the GPUs.

## Checking the answers

The load generator works out each stage from the query's bytes, with no code of the cluster's. Sorting each list took so long that one generator fell behind at 30,000 queries a second. It now counts scores in bands, sorts only the band at the cut, and checks the answer's order in one pass.

The checker judges a pipeline as one model whose limit is its weakest pool's. Random fault schedules draw their pipeline from a stream of their own, so each seed has the faults that it had. They found [one bug](bugs/waiting-for-a-model-with-no-rating.md).

## What I left

- The cluster's rating and traffic count calls. Counting queries would need every cell to know which calls are later stages.
- A pipeline's rating divides a model's by demands, so it doesn't count room that the model's own callers leave unused.
- A scenario has one pipeline, and no load beside it.
