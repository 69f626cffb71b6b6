# W21, H8: an FP64 query changed its neighbours' scores, or drove workers out

**Found by** independent tests, on a model that declares no tensors and computes in the type of its input.

**Cause.** One FP64 part widened the whole batch. The scores' precision was part of the version, so an FP64 answer looked like another model.

**Fix.** Parts share a call only if they reach the model as they would alone. The probe learns what FP64 features give, and the signature says so. An answer of any other type is unusable, and no change of version.

**Test.** `TestEachRankingQueryKeepsItsOwnPrecision`.
