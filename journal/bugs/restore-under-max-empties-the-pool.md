# A restore under `demand max` released its pool

- **Found by:** an independent tester, on real processes.
- **How it showed:** On busy cores, 9 of 10 machines went as not needed.
- **Cause:** The rebuild ended on a provisional rating of 0, which the model then held.
- **Fix:** It waits for the rehearsed rating.
- **Test:** `TestARestoreUnderDemandMaxKeepsThePoolThatItFinds`.
