# Under a light load, a fast machine was rated far over its limit

- **Found by:** An independent tester, with a server that sleeps for a fast machine's curve.
- **How it showed:** At 4,000 queries a second its speed read 2, and it was rated for 49,511 to 54,387. Flat out it reached 38,146.
- **Cause:** Its profile overstated small batches, a light load brings only those, and the speed that they showed scaled the whole curve.
- **The same kind:** A catalog that understates small batches had the rating at 0.42 to 0.58 of the capacity whenever the load was light.
- **Fix:** The curve is [corrected by size](../learning-a-machines-curve.md), and a type is rated above its catalog only as far as a machine has shown. In `sim` such a machine went from 1.80 of its capacity to 0.97.
- **What it costs:** A machine that really is quicker than its catalog at every size gets only part of the credit until load comes.
- **Test:** `TestQuickSmallBatchesSayNothingOfLargeOnes` and `TestAWrongCatalogIsRatedAsARightOneUnderLoadAndAfterIt`.
