# A change in a new leader's first second left the operator's workers out of the rating

**Found by.** A reading of the code. Played, it took a rating of 1,338 to 0.

**Cause.** A change of settings is always rated. No version lists the operator's workers, and the dispatchers had yet to report them.

**Fix.** Until the leader has heard the dispatchers, it counts those that the saved rating did.

**Test.** `TestAChangeInANewLeadersFirstSecondKeepsTheOperatorsWorkersInTheRating`.
