# The dispatchers stayed rated for an old version's bytes

**Found by.** A reading of the code.

**Cause.** A model had one figure for its bytes, which a rollout could only raise, since the old version serves meanwhile and may come back.

**Fix.** Versions that differ each save their own. The model's is the most of those that have or want machines.

**Test.** `TestTheDispatchersAreRatedForTheBytesOfTheVersionsInUse`.
