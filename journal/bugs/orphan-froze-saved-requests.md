# One orphan that wouldn't end froze every saved request

- **Found by:** a model's review of the code.
- **How it showed:** On a full budget, the requests were neither sent nor settled.
- **Cause:** Nothing was done for a request while orphans took its money.
- **Fix:** It is still not sent. But it is given back at once if it never was, and otherwise when its copies have expired. Those machines that fit are then asked for again.
- **Test:** `TestAnOrphanThatWillNotEndHoldsUpOnlyTheMachinesWhoseMoneyItTakes`.
