# IDs that were sent once were called duplicates while registrars restarted

**Found by** an independent tester.

**How it showed.** A Go client had 33 s of large queries to upload during a rolling restart or two moves. About 227 of 400 got `duplicate ID`.

**Cause.** The client wins such an ID itself, and its dispatcher may then rest only on a grant that is marked as a client's. Renewals lacked the mark, and a copy made the key no one's.

**Fix.** A client's renewals carry the mark, and a copy leaves a renewed grant alone. The flag for that takes one of an attempt's 29 bits.

**Test.** `TestAQueryWhoseClientHoldsItsIDIsNoDuplicateAfterARollingRestart`.
