# T2: warned machines were released at the start of their notice, for nothing

- **Found by:** an independent recorded run.
- **How it showed:** The rating fell from 350 to 202 for 114 s, and nothing was rented.
- **Cause:** A swap in waves gave up one machine at each step, without asking whether all of them together would pay for anything.
- **Fix:** Before any dip, the leader works out what it would rent with all of that money and quota. If that is nothing more, no machine goes. The swap of lasting machines has the same check.
- **Tests:** `TestWarnedMachinesServeOnIfTheirMoneyBuysNothing`.
