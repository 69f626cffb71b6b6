# A tenant's small urgent queries starved another's

- **Found by:** an independent test, on real processes.
- **How it showed:** On nine machines, a tenant at half of its share had 92 to 98% beside 3,000 queries a second of 15 ms.
- **Cause:** Each urgent query went ahead of the admitted ones while the plan still only just held for those, and any error then lost them. The urgent ones go in batches far smaller than their price assumes, so their tenant was seldom seen to borrow.
- **Fix:** A query may pass a favored one that has far more time only if that keeps two fifths of it spare, and more while favored ones are being lost. On real processes the other tenant then had 99.2%.
- **Test:** `TestATenantsSmallUrgentQueriesDontStarveAnothers`.
- **What failed:** Holding only borrowed work to that changed nothing. Holding the rest to it only after a loss gave 98.5%.
- **Left:** The price is still too low, and 3 to 9% of the flood's own admitted queries are missed.
