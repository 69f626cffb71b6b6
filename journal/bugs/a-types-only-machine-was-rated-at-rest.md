# A type's only machine stayed in the rating while it rested

**Found by.** The maintainers, as a gap in [an earlier fix](one-long-rest-shut-a-cell.md).

**How it showed.** In the simulator, the one burstable machine of three slowed down and rested. The rating stood for over 20 s, and 96.9% were in time at 85% of it.

**Cause.** The leader took parked and resting machines out of the rating, but always left one of each type.

**Fix.** A type may leave the rating altogether, as long as the pool keeps a machine in it.

**Cost.** A type that is out of the rating for 2 minutes has its speed measured anew.

**What is left.** A pool whose machines all rest keeps one of each type in its rating. Rollouts and the budget's division take a pool with none for gone.

**Test.** `TestATypesOnlyMachineLeavesTheRatingWhileItRests`.
