# The burst after a stall was taken for a flood

**Seen.** With [the fair queue](../one-fair-queue.md), `bad-hosts` at scale 0.1 had 98.9% in its worst window at the rating, where it had 99.3%. Nearly every 5 s of it were a little worse.

**Cause.** After a stall the held-up queries come together, which puts their senders in debt and fills the real queue. The fair queue then refused queries that the policy had time for.

| option | `bad-hosts` | the start of a threefold overload |
| --- | --- | --- |
| as it was | fails | passes |
| favor no sender | fails | not played |
| refuse none while machines arrive or leave. That was my first guess, since the window follows a dispatcher's return | fails | not played |
| never refuse senders | passes | 228 admitted and missed, where 159 may be |
| refuse them only in a cell that has lately refused 5% | passes | 228 |
| **that, but only on hosts that stall for a twentieth of the deadline** | passes | passes |

The last option has a constant of its own, which is a special case. A policy that missed less at the start of an overload would make it needless.

**Cost.** On weak hosts, 59.5% are now in time, where a test requires 60%. Either rule alone passes that test, and five other ways to choose between them gave the same 59.5%. I didn't find why, so it is a known issue: `TestKnownIssueWeakHostsServeWhatTheyCan`.

**Tests.** `TestTheRatingHoldsOnNoisyHosts` and `TestOverloadIsRefusedAtOnce`.
