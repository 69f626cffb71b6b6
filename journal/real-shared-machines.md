# Real model servers on shared machines

**Problem.** Only simulated machines could hold several versions. They never fail, all have one speed and one set of tensors, and load exactly what they are told. Real servers do none of that.

## One backend for each version

A machine with one model already probes it, makes trial batches, watches it, and checks each answer's name and version. A shared machine has that same backend for each version, and they share only the slots.
So "no query gets another version's scores" needed no new check: a job finds its backend by the version that its batch names. The cost is one look-up in a map for each batch, and one connection or more for each version.
Versions are watched in turn, ten a second. A worker with 14 to 20 idle versions took 0.8% of a core.

## What Triton's calls really do

This is from its documents on model management, and from `model_lifecycle.cc` and `model_repository_manager.cc`. Triton itself was never run. `lab/mocktriton` has these habits.

- A call names a model, and never a version. A load takes what the `version_policy` picks, by default only the newest, and **unloads the rest**. So the obvious code would take version 1 away from its queries as soon as it loaded version 2.
- If one version fails, the whole load does, and what was loaded stays.
- A load may bring a configuration, but only a whole one. If only its policy differs, the versions that serve aren't loaded again.
- An unload is answered before the memory is free. The index says `UNLOADING` until then.
- Calls on one model wait for each other, so an unload can't end a load that hangs.

| option | outcome |
| --- | --- |
| **each version is a Triton model, `ads-7`** | built, and advised. Plain calls do, and versions may differ in their tensors. The server calls it version 1, so the worker renames it, and refuses any other number that the URL doesn't name. At first each machine only remembered the number that it had seen. In an independent check a restarted one served `2/` under the old name, and split queries mixed the two |
| **Triton's numbers, pinned by a `specific` policy** | built for REST. The worker reads the running configuration as JSON, and sends it back with another policy |
| the same by gRPC | not built. The configuration comes as a message and must go back as JSON, so a field that we don't know would be lost, and could change the scores. The worker instead refuses a load unless the policy is `all` |
| a configuration with only a policy, which Triton completes | not built, for the same reason |

## Whom to blame

| option | outcome |
| --- | --- |
| the worker ends with its server, as with one model | reasoned, not built. The report of who was loading dies with it, so the version is tried on the next machine. Each crash also costs a boot |
| the leader blames whatever a lost machine was loading | reasoned, not built. Any reclaim during a rollout would roll it back |
| **the worker outlives the server** | built. It stays attached for a second with nothing held, so that the leader hears whom it blames. It then leaves, and returns with the same order and failures |

A version is blamed if the server was working on it, and it is new on that machine or was caught so within 10 minutes. Blaming every busy version would give the busiest model a minute without new copies for each kill.
The leader remembers a crash apart from the machine. A version that crashes every load then costs 6 servers in an hour, where a try each minute would cost 60.

A version that crashes only on real queries was on two machines or more before it got one, and took them all. [debuts](debuts.md) has the cure.
One that hangs only on real queries passed the trial after each, so it kept three of six machines from their other models for 16 s, until its canary failed. A version that is new on a machine now fails at the first batch that is given up.

Loads are made one at a time, so one that hung kept the models behind it from loading, and counted as the pool's whole allowance for loads. After a tenth of its time limit it is *overdue*, and nothing waits for it.

## Models differ in speed

| option | outcome |
| --- | --- |
| a profile for each model | not built. A hundred models that are retrained all day would each need a run of `profile` on each type |
| one factor, from real batches | built first. At a light load batches are small, and there, by arithmetic, a model with ten times the trees looks only about twice as slow. The factors also drifted, so six models made 70 saved versions in two minutes |
| **a cost and a tilt, from a small and a large batch at load, with the cost then following real batches** | built. Two figures fit any model whose curve has the catalog's shape. Small changes are saved together, every 5 s at most |

Two mistakes showed only on real processes.

- The leader also measures each type's speed, from the same batches. With costs of 0.17 and a speed of 610%, it rated a machine six times too high. Dispatchers now learn against each version's own curve, and beside costs a speed counts only if it is under 1.
- Dispatchers were told the rating as a part of the catalog's capacity, without the mean cost of 5.5. So every model seemed over its rating, and a cheap one had 97 to 98% in time beside a flood. The first guess was that the queue's patience refused it. Removing that changed nothing (97.3% and 97.9%). With the right part it has 100%.

Two stand-in servers with one slot each held three models, whose batches take 1 ms + 10 µs a product, 1 ms + 100 µs, and 8 ms + 2 µs. Queries had 50 products and 100 ms. By the catalog alone the pool was rated for 3,318 a second.
With costs it was rated for 442 to 483. At 441 all were in time, and at 552 the worst model had 99.6%. Each was one run of 8 s.

The machines also say how many features each model takes, and whether its queries go whole. Before the leader followed that, two servers that answer about 145 whole queries a second were rated for 17,000. They are now rated for 128.

## The time that a query takes

One caller sent one query at a time to one of 20 models, on three stand-in servers that the workers called by gRPC. Everything shared four cores of a busy host. These are the medians of two runs of 2 s each, in ms.

| | 10 products, before | after | 5,000 products of 16 features, before | after |
| --- | --- | --- | --- | --- |
| straight to the server, by gRPC | 0.23, 0.22 | 0.27, 0.24 | 0.76, 0.58 | 0.89, 0.63 |
| Go client | 2.7, 2.8 | 0.9, 1.0 | 1.5, 1.5 | 2.1, 1.4 |
| gRPC | 2.6, 3.1 | 1.4, 1.3 | 2.6, 2.2 | 2.8, 2.3 |
| REST | 1.9, 2.2 | 1.2, 1.2 | 2.6, 1.9 | 2.9, 2.7 |

A small query was no quicker than a large one. Its batch waited for company, though the machines were nearly idle. Now no batch waits while they are under 40% busy, and the first 250 s of `many-models` at scale 0.1 are as before.
The later build has other changes too, and the runs are too few to say whether large queries have changed.

## A small model's rating

Two machines were rated for a small part of what `sim --find-capacity` says that they hold.

| curve, in ms | sizes and deadline | held for 30 s | rated by 10 s windows | by windows of 2,000 queries |
| --- | --- | --- | --- | --- |
| 2 at 1, 60 at 1,000 | 20 to 800, 100 ms | 74 | 9 | 30 |
| 8 at 1, 12 at 64 | 20 and 64, 40 ms | 136 | 27 | 75 |

In a window of a few hundred queries, one miss is over the allowance, and a lower rate makes the window smaller still. The first idea was to lengthen every pool's windows. But the first pool, played for ten minutes at 30 a second, then broke
the 99% of a 10 s window four times. So the low rating is true of a model that is the whole cluster. A model among others is promised windows of 2,000 queries, and those now apply to any that has under a tenth of the demand.
A catalog that is marked `real` keeps a query off the last machine, and its figures are lower: from 9 to 18, and from 16 to 39.

## False knees

In an independent check, six shared machines had a quarter of their rated load, and in two runs of about twelve some fell to 4 to 14% of their speed until the run ended. A third run logged the cause: two slow batches in a row started the test for [a knee](learning.md), the cooldown seemed to cure it, and each halving of the share made the next test start sooner.
A version's profile is a fit to two points, and a batch may take several calls, so such a machine now counts as noisy: it is tested only after 5 s of being slow and busy. A knee that the catalog doesn't list is found some seconds later for that, and less exactly: one at 0.70 of the time was learned as 0.59.

[small-pools-of-real-models](small-pools-of-real-models.md) goes on from here.

## Whole and merged models in one pool

The planner rehearses one kind of query, and a pool was rated as whichever had most of the work. Teaching it both would have meant a rehearsal for each mix, so a version's cost now converts it to the pool's kind.
With calls of 8 ms + 2 µs a product, the ratings of a mostly merged pool came to 141% of its machines' time, and those of a mostly whole one to 40%. Both now come to 95%. That is arithmetic on the saved ratings, and not a run under load.

## What a restarted worker unloads

It has no disk, so it can't know what it loaded. Unloading all that isn't ordered would take the steps of an ensemble, and matching `{model}-{version}` would take `ads-tokenizer`. So its first order lists the cluster's other versions, and only those go.

The gRPC field numbers have since been checked against tritonclient's own proto. All were right.
