# The chart's notes gave callers the operator's key

- **Found by:** an independent reader of the chart.
- **How it showed:** The notes sent callers to `NAME-operator-tls` for `ca.crt`, and to `NAME-tokens` for their token. Those also hold the operator's key and token, with which a caller can change the budget.
- **Cause:** No Secret held only what a caller needs.
- **Fix:** The chart makes `NAME-client`, with those two files alone. The notes, the manual and the PodMonitor name it. The tokens and certificates are now made in one template, since what is made at random can't be shared between two.
- **Cost:** One more Secret.
- **Tests:** `TestTheCallersSecretHasNothingOfTheOperators`. The callers of every test against the control plane use only that Secret.
