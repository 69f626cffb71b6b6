# After a price rise, a cut released machines that fitted the budget

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** The cut kept 13 machines, and the next version drained two more. A sixth of the rating was lost, and the money stayed unspent.
- **Cause:** The planner prices held machines at their mean, while eviction takes the dearest. The target from before the eviction was kept.
- **Fix:** The pool is planned again once it fits the budget.
- **Tests:** `TestACutAfterAPriceRiseKeepsTheMachinesThatFit`.
