# An old file with other weights undid a rollback

**Found** by giving a version a tenth of the shoppers in one file and all of them in the next, going back in a third, and applying the first again.

**It showed** as an apply that succeeded, after which the bad version scored again.

**Cause.** The latest rollback was compared only by its exact weights. It joined the list of versions that were taken back only when the next rollout began.
Three more ways were found by reading: an arm that a file took to 0% wasn't remembered at all; nor was a version that was left for one which had dropped off the list, and so was listed after it; and the rollback of a rollout that named the losing version blamed that one.

**Fix.** What is taken back now follows from how the weights change, whichever version the rollout names (`rollout/past.go`).

**Tests.** `TestWhichVersionsAreTakenBack` and `TestAnOldFileWithOtherWeightsBringsBackNoVersion`.
