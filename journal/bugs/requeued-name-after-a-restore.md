# A restore missed machines that a later request had launched under the backup's names

- **Found by:** random edits, throttles and restores in virtual time, in 4 runs of 2,000.
- **How it showed:** A backup had an open request, which the simulated cloud then throttled. A later request launched the same machines. After the restore the ledger reached $32 on a budget of $30.
- **Cause:** There a name is an ID, so those instances passed for the pool's. The old request's refusal then freed their money.
- **Fix:** A machine that is only requested owns no instance of another request's. Such an instance is an orphan, as it is on EC2.
- **Test:** `TestMachinesThatABackupsRequestWasRefusedCountThoughALaterOneLaunchedThem`.
