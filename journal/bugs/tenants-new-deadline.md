# Tenants were refused for good after their deadlines shrank

- **Found by:** random fault schedules on varied traffic, in the simulator.
- **How it showed:** After a change from deadlines of 5 s to 45 ms, three quarters of the queries were refused, with the machines mostly idle.
- **Cause:** The price of a short deadline was kept for sixteenths of the workload's. Under 312 ms that was a deadline of 0, and so the highest price, 16, where 1.03 was right.
- **Fix:** The steps are sixteenths of an octave.
- **Tests:** `TestADeadlineFarUnderTheWorkloadsCostsOnlyWhatItsBatchesLose`, `TestTenantsAreServedAfterTheirDeadlinesShrinkAHundredfold`.
