# Two short bursts passed for a season

- **Found by:** CI, once a founding took 2 s longer.
- **How it showed:** Two bursts of 7 s, 37 s apart, rented the whole budget. The test had its clock moved.
- **Cause:** The level ignores a burst of under 10 s, but seasons went by each bin's mean.
- **Fix:** Seasons leave such bursts out, both in the search for a period and in what it expects. They are told by their width. A median of seven bins also cut bursts of 20 s, which must be met.
- **Cost:** A load that repeats, and lasts under about 11 s each time, is not foreseen.
- **Test:** `TestABurstRentsAndReleasesNothing`, with its first clock.
