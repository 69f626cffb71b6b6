# Each leader began the long waits for the cloud again

- **Found by:** a reading of the code.
- **How it showed:** In virtual time, with a new leader every 20 s, nothing was ever rented after a restore. The 10 minutes for a forgotten instance were the same.
- **Cause:** Only the leader timed them.
- **Fix:** Every 5 s it says in the log how long each has lasted, without a version. So a restarted controller learns them too.
- **Tests:** `TestTheWaitAfterARestoreOutlastsItsLeaders`, `TestTheWaitForAForgottenInstanceOutlastsItsLeaders`, `TestAnotherControllerCarriesOnTheWaitForAForgottenInstance`.
- **What failed, or was guessed wrong, and what is left:** The doubt about an open request must begin again, since the last leader may have sent it just before it went.
