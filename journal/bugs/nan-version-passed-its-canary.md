# A version that gave only NaN passed its canary

**Found** by rolling out a server that answers every query with NaN, in time.

**It showed** as a finished rollout, and then as a canary for the good version on the way back.

**Cause.** A canary was judged only by whether its queries were answered.

**Fix.** [Dispatchers count the answers that aren't finite](../non-finite-outputs.md), and the leader compares those too.

**Tests.** `TestACanaryMayGiveNaNOrInfinityOnlyWhereTheOthersDo`, `TestASplitQueryCountsOnceForEachFlawOfItsOutputs` and `TestAFileThatGoesBackHasNoCanary`.
