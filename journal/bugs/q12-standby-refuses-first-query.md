# Q12: a standby refused the first query that it should pass on

- **Found by:** an independent test, on real processes.
- **How it showed:** A client that reached only a standby was refused after every 10 s of silence.
- **Cause:** The relay was dialed for the query, and the query refused at once.
- **Fix:** A standby keeps its relay open, and a query waits for a relay that is connecting.
- **Tests:** `TestAStandbyPassesOnTheFirstQueryAfterALongSilence`.
- **What failed, or was guessed wrong:** Opening the relay from the first moment without machines made every dispatcher dial every other at a cluster's start. It now waits for a second.
