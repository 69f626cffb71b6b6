# Explanations silenced a dispatcher

- **Found by:** An independent tester, on real processes.
- **How it showed:** 100,000 cancelled calls of `/larkspur/explain` left it silent for 29 s.
- **Cause:** Each searched 65,536 traces on the dispatcher's loop, with no owner or bound, even once it was cancelled.
- **Fix:** An explanation is an inquiry. Inquiries have shared places and take fair turns, one at a time, and a cancelled one is skipped. Searches get a quarter of the loop at most. See [What a peer can make a gateway spend](../spending.md).
- **Cost:** An explanation takes four times its search.
- **Test:** `TestExplanationsWaitTheirTurnsAndCancelledOnesAreNeverSearchedFor`.
