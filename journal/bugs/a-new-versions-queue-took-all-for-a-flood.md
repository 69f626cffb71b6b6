# A version's new fair queue took every query for a flood

- **Found by:** a simulated run with tenants, short answers and a rollout, at 0.8 of the rating.
- **How it showed:** As the first rollout began, 134 queries were cut short and 5 refused, so the window had 98.3% in time. With no tenants it was 9 queries, and with no short answers 6. The last release lost none.
- **Cause:** The first rollout names the version that the machines run, which then gets a fair queue of its own. That learned its workload's variance only at the cell's next review. Until then a burst was one product, so every tenant was far in debt.
- **Fix:** A version that is new to a dispatcher takes its workload as the config snapshot is adopted.
- **Test:** `TestTheFirstRolloutCostsTenantsNoQuery`.
