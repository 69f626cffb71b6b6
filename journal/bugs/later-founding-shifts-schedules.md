# Four simulated cases broke promise 2 once a founding took 2 s longer

- **Found by:** CI.
- **How it showed:** `rated-noisy` had 83.2% in time where 85% is wanted, and `lost-zone-noisy` 62.98% for 63%. Random schedule 990494 had 98.8% in one window. Shared schedule 1 released a needed machine 2.7 s into a zone's silent loss, and a model had 98.7%.
- **Cause:** [The wait](../rival-clusters.md) only gave the runs other chance events, which met three older faults. A path counted as longer only if four fifths of its trips were even, so on hosts that stall a step in delay passed for a queue. In `rated-noisy` 37 of 94 machines were parked, and a dispatcher then ejected itself. A wary cell gave up goodput by its own count of late answers, though clients see half as many again. And releases were held for 3 s of a dispatcher's silence by one clock, while its machines were detached by another, a round later.
- **Fix:** A path is also longer if its quicker half is very even. A wary cell allows for what clients see. Releases wait for as long as a silent dispatcher's machines count. The first took `rated-noisy` to 84.8%, and with the second it had 85.9%. The other two noisy cases pass with both, and weren't traced apart. Those figures are with a factor of 8 for the evenness, which took a real queue for a path, so it is 24. The model's 98.7% came while new machines loaded. That run now differs, and nothing was fixed for it.
- **Cost:** Spare machines are kept while no dispatcher reports.
- **Test:** `TestACellUnderPressureLeavesNoCapacityUnused`, `TestSchedulesThatOnceBrokeAPromise` and `TestSharedMachinesKeepEveryPromiseThroughRandomFaults`, with their first bounds and seeds, and `TestALongerPathShowsThoughAThirdOfItsTripsStall`.
