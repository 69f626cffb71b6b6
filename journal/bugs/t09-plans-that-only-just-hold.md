# T9: queries were admitted on plans that only just held

- **Found by:** random fault schedules (seeds 970436 and 970781), and a flood with a deadline of 8 ms in the simulator.
- **How it showed:** 1% of what a pool admitted expired in its queue while every machine was ten times slower, and a third of that flood.
- **Causes:** A large cell admitted by its mean rate, also where few slots free in time: for an urgent query of no listed class, and just after a query that took many slots at once. Where it did play the queue out, it expected a resting machine to start 0.8 ms sooner than it does, ignored the error of a batch that runs, and left nothing for a late timer.
- **Fix:** Those cases are played out too, with the right start. In an overload the plan must hold for twice the products, and half a millisecond sooner.
- **Cost:** Each such admission costs time in proportion to the cell's slots.
- **Tests:** `TestSchedulesThatOnceBrokeAPromise`, `TestAFloodThatWastesMachineTimeCostsOnlyGoodput`.
- **What failed:** Refusing while any query ahead is doomed helped the flood, and made a mixed pool worse: 94% against 98%.
- **Left:** that flood's goodput is 90% of the rating, and no policy can reach 97%. The other tenant takes 76% of the machines' time, for 80% of the rated products. Batches of 20 score 44% of the usual rate, so the rest of the time adds 11%.
