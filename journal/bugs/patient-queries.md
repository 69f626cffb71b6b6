# A huge query with a long deadline cost the others 2%

- **Found by:** an independent test, and then 11 of 80 random pools in the simulator, at 50 to 85% of the rating.
- **Cause:** Its batches were as long as its own deadline allowed, or filled the others' batches up, and so held every slot for a whole deadline of theirs. A small cell also counted its products as owed, though they waited behind.
- **Fix:** While queries of the listed classes come, products with over twice their time make a batch no longer than theirs, and in a small cell no longer than 0.4 of their time. They don't count against a query that goes ahead of them.
- **Result:** 1 of the 80 fails. There the huge query itself needs more than the two machines have spare.
- **Test:** `TestAnOccasionalHugePatientQueryCostsTheOthersNothing`.
