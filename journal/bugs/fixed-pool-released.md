# A small cut, or a price rise, released most of a fixed pool

- **Found by:** an independent test of the operator's tools, on real processes. A run in the simulator had given the lead.
- **How it showed:** A pool of one machine of each of three types lost them all to a cut of 5%. A price for new machines released six running ones of ten.
- **Cause:** Each type's count was scaled and rounded down, at the catalog's price.
- **Fix:** The pool is built up one machine at a time while money is left, and held machines count at their own price.
- **Tests:** `TestAFixedPoolGivesUpOnlyWhatTheBudgetCannotPayFor`.
