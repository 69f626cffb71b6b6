# Idle connections kept new callers out

- **Found by:** An independent tester of [the fix for one host's connections](one-host-takes-all-connections.md), which caused it.
- **How it showed:** Beside 4,032 idle connections, 100 of 100 new callers got `unavailable`.
- **Cause:** Shares run out below the limit, and an idle connection made way only at the limit.
- **Fix:** A connection with no share takes that of the idlest one, unless its host or tenant would then hold much more than the loser.
- **Cost:** Each such connection takes a look at all the others, which counts as its overhead.
- **Test:** `TestIdleConnectionsKeepNoNewCallerOut`.
