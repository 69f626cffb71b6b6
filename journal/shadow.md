# Shadow traffic, and rolling out a new input

**Problem.** A ranking team could compare two versions only by calling twice itself. A version with 33 features in place of 32 was refused for its catalog, or rolled back as a canary. With `canary: 0` its rollout said `done` while every call failed.

## Where a copy is made

| option | result |
| --- | --- |
| In the gateway, and again in the Go client | Not built. It is written twice, and the caller's link carries the rows twice |
| As a stage of a pipeline, beside the caller's call | Not built. The copy would compete for the loop just when the caller's answer needs it, and plain queries would have to enter that package |
| **Around the call that a cell opens. The copy leaves once the caller's answer has** | Chosen. Every protocol and every stage comes that way, and a query that was refused is never copied |

Copies travel on connections of their own, which start with a frame that says so. So no query's header has a new field, and a cell tells a copy by its connection.

With the feature off, `BenchmarkReservedQuery` changed by +0.8, −0.5 and −1.6% in CPU time, run as pairs on one core. `sim rollout`, `two-stage` and `faults`, at scales of 0.003 to 0.005, gave the same JSON in every byte before and after.

## What would have reached the callers

| path | what stops it |
| --- | --- |
| A version with no weight stands in for one that has lost its machines | A shadow is left out of a version's siblings in routers and cells, and out of the rating |
| Crashes are remembered by content for the whole model, so what killed two shadow servers would be withheld from callers | A copy's content is salted with its version |
| A gateway reads a request by the signatures of all the versions that serve | A shadow is a candidate only if it is named |
| A cell that passes a query on would make an ordinary query of a copy | A copy ends where it would be passed on |
| A version that crashes a shared server takes other models' batches with it | Shadows are refused on shared machines |

**Wrong guess: that no entitlement means only spare money.** A shadow was first rented for like a version that is being rolled out. The budget was then cut from $10 to the $7 that the callers' machines cost. One model was entitled to less than it had, so it lost a machine, and the shadow kept that dollar: the rating fell from 576 to 477. Now the others divide the budget as if there were no shadows.

**Wrong guess: that a version needs keeping from callers only while it gets copies.** Its machines outlast that. One that had just been rolled back for an agreement of 0 answered 60 of 60 queries once the old version's machines were lost. It now stays apart until it gets a weight.

## Spare CPU

A copy costs the dispatchers about what a query does, and from 40% busy a cell makes callers' batches longer. So a sender halves its pace, and a cell the number that it takes, at each review that finds the loop over 36% busy or any query lost. Neither goes to 0, or a canary that is held to an agreement would wait for the night.

`bench` of `peak` as a pipeline of one stage, at a scale of 0.3 (90,000 queries a second) for 15 s on 32 cores, with `shadow: 1`. The scenario reader was changed to let that through.

| | in time | cores that the hypervisor withheld | dispatchers' cores | copies answered, of 1.35 million |
| --- | --- | --- | --- | --- |
| no shadow | 99.9999%, 88.7% (not valid), 99.9999% | 0.01, 7.4, 0.26 | 2.17, 2.85, 2.36 | |
| shadow | 99.9999%, 99.59%, 99.995% | 0.21, 0.70, 0.46 | 2.38, 2.27, 2.60 | 1,935, 2,175, 1,837 |

Each of the six dispatchers used about 0.4 of a core, so only 0.15% of the copies were sent. No run on real processes has many copies at a rated load.

## Agreement

It is Kendall's share of concordant pairs, from 256 hashed pairs where a list has more. A sample of neighbours would be biased, since lists often come sorted by an earlier score. The mean of 100 answers is within 0.01 of that of all pairs. A tie in the shadow counts against it, or a version with one score for everything would agree with any.

A canary is compared *before* its first shopper. Comparing it during its bake would have put copies on machines that have callers, and bad scores in front of shoppers.

## Which inputs a version gets

| option | result |
| --- | --- |
| Leave out an input only if another version that serves declares it | Not built. A rollback releases that version's machines, and every caller turns invalid |
| The operator lists the extra inputs in the file | Not built. It is one more step, and the servers have declared their inputs already |
| Always leave unknown inputs out | Not built. A model with one version would differ from its server |
| **Leave them out from a model's second version on, for good** | Chosen |

The sender trims the query, after the whole one has failed to fit, so other queries pay nothing. It marks what it has trimmed, because another version might take the rest without an optional input that the caller had sent. The mark also carries the other inputs of a query that is due to be copied.

## Never done

The Go client checks a query against the version's signature by itself. So once a version that can't read the queries has all the weight, no dispatcher hears of them, and the model looks idle. Counting rejections is therefore not enough. The old version keeps one place of 200, and its machines, until the first wave has been judged. It then answers those queries, and they count as diverted.

**Wrong guess: that a server which rejects everything shows as rejections.** A rejection counts as the query's fault only on a machine that scores others, so those queries end as failures. The first version of the check passed such a server.

## What is left

- A shadow's machines count against a type's quota, so they can hold places that another version wants.
- Copies are paced by CPU and by lost queries, and not by a link's bytes.
- A ranking query isn't copied between a version that declares its inputs and one that doesn't.
- If the old version's machines are gone before the leader has heard of any query in a rollout, only Go clients call, and the new version can't read them, the rollout is still `done`.
- After a restore of an older backup that no informant corrects, a shadow is listed as any version that machines run, and can stand in. Neither the cloud nor a worker knows that it was apart.
- A scenario can't have a shadow, since the checker would count its machines towards the rating that is due.
