# Matching and rating queries that go whole (part of T11)

**Problem.** Every policy cut queries wherever a batch filled. A whole query rode in its first slice while the others were empty, so each of its batches was mispredicted, and the rating assumed the best batch size.

| option | outcome |
| --- | --- |
| teach each policy not to cut | Reasoned. There are over a dozen, and the default one's batch length, admission and pressure all assume that it can |
| bind a query to a machine as it arrives | Reasoned. Workers run batches in order, so long deadlines would hold up short ones |
| **a small policy beside the configured one** | built: `match/whole`. It keeps its own queue by deadline, and the two take turns on a machine |

The planner gives each octave of sizes a rate on each type that can finish it, and rehearses the same policy. `profile` marks a type as `whole`. The leader also sets the mark by what most workers declare, since an old catalog lacks it and a probe may veto.
A tenant's share prices a whole query by its batch's time. By products, a flood of one-product queries left another tenant 40% in time.

In virtual time, 2 and 12 machines hold 99% at their rating, and at three times that they keep 110% and 102% of it.

**A mistake.** The leader's test passed, and on real processes it never learnt anything: dispatchers left the signature out of their summaries. They now keep that one field, and `TestAProfiledCatalogNeverGivesSimulatedScores` checks it from end to end. That test also found `up` waiting for ever for machines that a real model's catalog can't rent.

**Tests.** `TestWholeQueriesHoldTheirRatingAndAnOverloadIsRefused`, `TestNoPolicyMergesOrSplitsAWholeQuery`, `TestQueriesThatGoWholeArePlannedAndRatedAsBatchesOfTheirOwn`, `TestTheRatingFollowsWhetherTheWorkersTakeQueriesWhole`, `TestATenantsSmallWholeQueriesDontTakeAnothersShare`.

**Left.** Simulated machines merge whatever the mark says. A declared model is rated as if none of its queries went whole.
