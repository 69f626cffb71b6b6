# A delayed `apply` followed a later one

- **Found by:** an independent tester, on real processes.
- **How it showed:** A file that raised the budget was held up. The previous file was applied again, with nothing to change. The raise then landed.
- **Cause:** A repeat saved nothing, so nothing conflicted with it.
- **Fix:** A repeat saves a version that sets nothing else. Voiding tickets wouldn't do, since a live command sends its change again.
- **Test:** `TestALateFileDoesNotFollowOneThatChangedNothing`.
