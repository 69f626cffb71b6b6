# After a restart of all controllers, ended instances counted again

- **Found by:** an independent tester, on real processes.
- **How it showed:** `status` showed a cut that nobody had made, and `LarkspurOverBudget` paged at $0.50 of $0.80.
- **Cause:** Until the cloud had been counted, any ended instance passed for an orphan that might be in its minimum bill.
- **Fix:** One that this log's own history launched has had its money held already. One from a lost version halts the controllers, and a restore still counts them all.
- **Test:** `TestARestartOfAllControllersCountsNoEndedInstanceAgain`.
