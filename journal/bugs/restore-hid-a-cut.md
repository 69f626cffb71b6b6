# A backup's lower budget wasn't shown as a pending cut

- **Found by:** the seeded schedule of edits and restores.
- **How it showed:** The first versions said that no cut was pending, while the cloud billed twice their budget.
- **Cause:** Only a cut in the source or since the restore counted.
- **Fix:** Informants hand on their bill.
- **Test:** `TestABackupsLowerBudgetIsAPendingCutFromTheFirstVersion`.
