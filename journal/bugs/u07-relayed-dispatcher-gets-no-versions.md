# U7: a dispatcher that reported through a peer got no new versions

- **Found by:** an independent test, on real processes.
- **How it showed:** It honoured revoked tokens, refused new ones and used drained machines for as long as the cut lasted.
- **Cause:** The second path carried summaries up, and nothing down.
- **Fix:** A peer that has a later version answers with it, whether or not it has a leader, under the same checks. A restarted dispatcher knows no peers, so its first version still comes from a confirmed leader.
- **Tests:** `TestADispatcherWithoutALeaderGetsVersionsFromItsPeers`.
- **What failed, or was guessed wrong:** A passed version would have wiped the only trace of one that the controllers had lost. So a dispatcher reports the last that a leader sent it, as well as the one in use.
