# Leadership went round, or never reached the cloud

**Found by.** An independent test.

**How it showed.** With the cloud and the dispatchers split among the controllers, or one link between controllers cut, a budget cut was never met.

**Cause.** A follower took over for either thing that the leader lacked, and only if it heard the leader.

**Fix.** A follower takes over for the dispatchers only if that doesn't lose the cloud. A leader without the cloud also saves which controllers it can't reach, and a follower that reaches one of those takes over so as to tell it.

**Tests.** `TestTheControllerThatReachesTheCloudKeepsTheLeadership`, `TestACutIsMetThroughAControllerThatTheLeaderCannotReach`.

**What else was tried, and what is left.** Waiting for the follower's own ping to fail first took the cut past 10 s.
