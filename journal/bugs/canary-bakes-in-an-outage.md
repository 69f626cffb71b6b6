# A canary baked while nothing served

- **Found by:** an independent tester, on real processes.
- **How it showed:** 20 of its 40 s passed in an upgrade.
- **Cause:** Only its weight was looked at.
- **Fix:** It must have a machine in the rating too.
- **Test:** `TestACanaryDoesNotBakeWhileNoneOfItsMachinesServes`.
