# Every racing copy of a new ID was a duplicate

**Found by** the audit's `registrars` case, just after all three had restarted. No attempt with one ID got a response, or `unavailable`.

**Cause.** Three attempts can take one registrar each. Two then say `duplicate ID`, and leave the ID to the third. They did so even when the registrars' memory was too short for any to win. This was reproduced in virtual time; the audit's record doesn't show the votes.

**Fix.** They leave it only if a majority's votes count. Otherwise all are `unavailable`. It costs nothing.

**Test.** `TestASplitThatNoAttemptCanWinHasNoDuplicate`.
