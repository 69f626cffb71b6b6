# An old file brought back a version that was rolled back

- **Found by:** an independent tester, on real processes.
- **How it showed:** Version 2 was rolled back and 3 rolled out, or a file went back from 2 to 1. The file for 2 then applied again with no higher revision.
- **Cause:** The check asked only the model's latest rollout, which the next one overwrites.
- **Fix:** A rollout's start notes the versions that were taken back before it, or by it. A file needs a higher revision to give any of them more weight.
- **Cost:** Up to 64 names for each model in the saved state.
- **Test:** `TestAnOldFileBringsBackNoVersionThatWasTakenBack`.
