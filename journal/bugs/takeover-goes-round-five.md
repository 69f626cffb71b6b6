# With five controllers, the leadership went round the one with the cloud

**Found by.** An independent test of the new takeover.

**How it showed.** With four broken links a cut took 13 to over 40 s.

**Cause.** A follower that merely reached more controllers raced the one that had the cloud.

**Fix.** It waits 2 s, by when the other has taken over.

**Tests.** `TestAFollowerWithTheCloudGoesBeforeOneThatReachesMore`.

**What else was tried, and what is left.** That adds under a second where the relay is needed.
