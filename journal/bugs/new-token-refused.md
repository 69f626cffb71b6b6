# The admin API refused `new_token`

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** It always got 400.
- **Cause:** The request was checked before the leader had made the token.
- **Fix:** The check refuses only a request with both fields.
- **Tests:** `TestTheLeaderIssuesANewTokenOnRequest`.
