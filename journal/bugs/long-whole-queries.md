# A tenant's long whole queries cost another 5 to 11%

- **Found by:** an independent test, on real processes.
- **How it showed:** Beside queries of 0.8 s each, even at weight 0, a tenant with deadlines of 300 ms was refused for the backlog.
- **Cause:** A whole query can't be cut short, and the share of machine time says nothing of how many slots are held at once. The long ones took them all.
- **Fix:** A query whose batch is longer than the others can wait gets only the slots that those don't need: their mean load, a standard deviation, and one more. It is admitted only if it would start in time on the rest.
- **Cost:** The slots that are kept for chance stand idle, so such a flood can leave goodput under the rating.
- **Test:** `TestATenantsLongWholeQueriesLeaveAnotherItsSlots`.
- **What failed:** Without the last slot, a pool of four had 87.5%.
- **Left:** Long queries may always hold one slot, which a pool of one or two can't spare.
- **Real processes:** the other tenant had 100%, with goodput at 99% of the rating.
