# T2: warned machines were released at the start of their notice, for nothing

- **Found by:** an independent recorded run.
- **How it showed:** The rating fell from 350 to 202 for 114 s, and nothing was rented.
- **Cause:** A swap in waves gave up one machine at each step, without asking whether all of them together would pay for anything.
- **Fix:** Before any dip, the leader works out what it would rent with all of that money and quota. If that is nothing more, no machine goes. The swap of lasting machines has the same check.
- **Tests:** `TestWarnedMachinesServeOnIfTheirMoneyBuysNothing`.

## It came back in another way

- **Found by** the same recorded run, repeated. One warned machine went 12 s into its notice, and nothing was rented.
- **Cause:** Before it dips, the leader gives up machines that the goal doesn't need, and the goal is at most the target's rating. Where the best pool that is left falls short of the demand, a machine that the demand needed passed for spare, and that step had no check.
- **Fix:** The same check for that step, whenever it would take the rating under the demand during a notice.
- **Tests:** three more budgets in the same test. Of 210 mixes of budget, demand and share, over 20 released a machine for nothing, and now none does.
- **Wrong guess:** that the type's being sold out had been forgotten after 10 s. Those seconds were the planner's, on real processes.
