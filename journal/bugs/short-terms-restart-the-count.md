# Leaders that each lasted seconds never counted the cloud

- **Found by:** a model's reading of the code.
- **How it showed:** Renting resumed later than `status` had said.
- **Cause:** A leader first shared the wait after 5 s.
- **Fix:** It does in its first round.
- **Test:** `TestLeadersThatEachLastAMomentStillCountTheCloud`.
