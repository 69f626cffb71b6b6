# A dispatcher panicked when a slow machine reloaded a version and then froze

**Found by** random faults on shared machines with real models.

**Cause.** A machine that is too slow to serve gets only probes. After a reload they are for a copy that has never served, and so belongs to no version's policy.
When a machine falls silent, all of its batches are hedged. That took in the probes, and read their missing version.

**Fix.** A probe is never hedged, since it holds no caller's query.

**Tests.** `TestASlowMachineReloadsAVersionAndThenFreezes`, and [the search](../any-order.md), which finds it unaided.
