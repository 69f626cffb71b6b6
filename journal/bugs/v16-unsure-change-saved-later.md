# V16: a change that `larkspur versions` did not list was saved later

- **Found by:** an independent test, on real processes.
- **How it showed:** The follower that passed a change on was killed while the leader planned it.
- **Cause:** Reads did not wait for the queue of edits.
- **Fix:** `versions` waits for the edits that have reached the leader.
- **Tests:** `TestAReadCanWaitForTheEditsThatHaveArrived`.
