# A measured speed of 98% took a pool under the floor

- **Found by:** seed 31 of the zoned fault schedules.
- **How it showed:** 33 machines were rated at 79.5% of their limit for 29 s.
- **Cause:** The floor of 80% was taken of the limit at the measured speeds. A sound type had been measured at 98%.
- **Fix:** A type's speed isn't saved while it is within three standard deviations of what its machines' spread explains, and within 4%. Good luck was discounted already. This replaced a special case in the floor.
- **Cost:** A type that is really that much slower is rated by its profile, less the allowance for bad luck.
- **Test:** `TestZonesKeepEveryPromiseUnderOneFaultAtATime`, with that seed.
