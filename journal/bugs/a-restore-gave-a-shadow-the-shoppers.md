# A restore gave a shadow the shoppers

- **Found by:** reading how a restore lists the versions that machines run, in [a record check](../record-check-of-shadows-and-the-log.md). It was never released.
- **How it showed:** A backup from before the shadow was restored, and the other version's machine was killed. The shadow got the whole weight, and answered 208 queries.
- **Cause:** An informant said only that the version ran. The weights then followed the machines that the restore had found.
- **Fix:** A version's legacy names the model versions that are apart, so folders, dispatchers and registrars all tell of them. The restore lists those at once, since the cloud or a worker would list them without that mark.
- **What is left:** With no informant, or a backup that lists no versions of the model, nothing keeps the shadow from callers. That is a known issue.
- **Tests:** `TestARestoreKeepsAShadowThatItsBackupLacksFromCallers` and `TestARegistrarTellsARestoreOfAShadow`.
