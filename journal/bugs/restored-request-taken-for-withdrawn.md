# A restore freed the money of a request whose machines ran

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** A backup had an open request, and a cut had been met since. After the restore the ledger reached $1.10 on a budget of $0.60.
- **Cause:** On the simulated cloud a machine's name is its ID. So the listing's instances passed for the pool's, and the request seemed to have none.
- **Fix:** An instance with an open request's token counts for that request, as on EC2.
- **Test:** `TestABackupsOpenRequestKeepsItsMoneyWhileItsMachinesRun`.
