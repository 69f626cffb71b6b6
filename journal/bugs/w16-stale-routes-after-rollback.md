# W16: a client kept a rolled-back version's weights for good

- **Found by:** an independent test, on real processes.
- **How it showed:** A version with 5% scored every query through a proxy.
- **Cause:** A dispatcher that had missed both the rollout and the rollback saw no change, and kept its routes' old number, which the client ignored.
- **Fix:** After any gap in the versions, a dispatcher sends its routes under the new number.
- **Tests:** `TestAClientDropsTheWeightsOfVersionsThatItsDispatcherMissed`.
- **What failed, or was guessed wrong:** Sending them with every version costs a write to each client, and without a gap it tells them nothing.
