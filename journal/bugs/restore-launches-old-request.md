# A restore launched its backup's open request, after a cut had been met

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** $0.80 on a budget of $0.30, five minutes after the restore.
- **Cause:** EC2 can't cancel a token, so withdrawing a request launches it.
- **Fix:** A backup's request isn't sent while a cut is pending. It is settled by the listings.
- **Tests:** `TestABackupsOpenRequestIsNeverLaunchedAfterACut`.
- **What failed, or was guessed wrong, and what is left:** Dropping such requests in the restore was simpler, but freed their money while EC2 could still accept a copy. So on EC2 the cut stays pending for 25 minutes, and nothing is rented meanwhile.
