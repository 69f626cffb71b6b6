# A tenant's mild flood rents machines

A tenant far over its share takes the load just over the rating, with queries twice the usual size. Under a tenth of them are refused, so it still counts for the plan, and machines are rented for its mix, within the budget. `TestKnownIssueATenantsMildFloodRentsNoMachine` shows it.

**What was tried.** Counting a query as odd if it was admitted as borrowing, as one that is refused is. The test failed just as before, at 6.4 s.

**Not tried.** Leaving out every tenant that is over its share, however idle the pool. The rating would then assume a mix that lacks most of the load, and could be too high for it.
