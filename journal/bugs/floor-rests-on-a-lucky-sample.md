# A measured speed of 98% took a pool under the floor

- **Found by:** seed 31 of the zoned fault schedules.
- **How it showed:** 33 machines were rated at 79.5% of their limit for 29 s.
- **Cause:** The floor of 80% was taken of the limit at the measured speeds. A sound type had been measured at 98%.
- **Fix:** Where measured speeds lower the limit by 2% or less, the floor goes by the profiles.
- **Cost:** A pool that is really that much slower, and rated at the floor, is rated at up to 81.6%.
- **Test:** `TestZonesKeepEveryPromiseUnderOneFaultAtATime`, with that seed.
