# `--first-cluster` was left in place

*Model-written.*

**Who found it.** A reviewer, by reading the journal.

**What happened.** The controllers lost their disks just after a launch, and still had `--new-cluster --first-cluster`. The second cluster rented at once, and the bill was twice the budget until the listing caught up.

**Cause.** The flag was the only evidence, and nothing could contradict it before the cloud's lag had passed.

**Fix.** The registrars hold a keepsake of every cluster that they have served. The flag counts only once most have answered, and none knows of another. The cost is the usual wait for a first cluster whose registrars don't run, or have served an unrelated one. [One case is left](../bounds-of-money.md#a-flag-that-was-left-in-place).

**Tests.** `TestAFlagThatWasLeftInPlaceMakesNoSecondClusterTheFirst`, `TestAFolderTellsOfAnEarlierClustersKeepsake`.
