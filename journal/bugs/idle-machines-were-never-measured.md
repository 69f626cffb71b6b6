# Idle machines kept their rating after they had slowed down

**Found by.** A sweep of random fixed pools in the simulator.

**How it showed.** At 30 to 50% of the rating, a slowdown left the rating above the machines' limit for as long as it lasted.

**Cause.** Only batches measure a machine. A light load goes to the type that chooses first, and to the machines that are already warm.

**Fix.** A machine that has been idle for a second gets the next batch (`flow/sample.go`). It takes real queries, so a model's server sees no new kind of call. Shared machines are left as they were.

At first it did so at any load. An independent tester then had 94% in time at 3 queries a second on 63 machines, since the slow ones were found one by one, long after the excused 10 s. So it now needs a query for each machine every 2 s (`TestAVeryLightLoadIsNotSpentOnFindingSlowMachines`).

**Cost.** At most one more batch a second for each idle machine, and some of a light load's queries go to a slower type.

**Test.** `TestASlowdownOfIdleMachinesLowersTheRating`.
