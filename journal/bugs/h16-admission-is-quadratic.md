# H16: with long deadlines, a backlog stalled a small pool's dispatcher

- **Found by:** an independent test, on real processes.
- **How it showed:** Half of the queries ended `unavailable`, with the loop stuck for seconds.
- **Cause:** Each admission copied the whole queue and played it out.
- **Fix:** It plays at most 512 entries ahead of the query and 512 behind, and judges the rest by the cell's rate. An urgent query finds its place from the front.
- **Tests:** `TestAdmissionDoesNotGrowWithTheBacklog`.
- **What failed, or was guessed wrong:** Nothing.
