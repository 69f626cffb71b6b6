# A shadow hid an outage

**Found by** an independent tester, on real processes. When the serving version's only worker was killed beside a live shadow, 600 of 601 queries got `unavailable`, and the model's figures showed no load and no misses.

**Cause.** A gateway keeps a model's signatures while no machine serves, so that it can still read queries and have them refused and counted. The shadow counted as serving.

**Fix.** It keeps them while no version serves callers. That costs nothing.

**Test.** `TestAQueryIsStillReadWhileOnlyAShadowHasMachines`.
