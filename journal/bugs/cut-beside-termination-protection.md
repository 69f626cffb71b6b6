# A cut stayed pending beside termination protection

- **Found by:** a model's reading of the code.
- **How it showed:** The bill stayed over the budget, though other machines could have been ended.
- **Cause:** EC2's refusal looked like any other error, and errors say nothing of one machine.
- **Fix:** The provider names the protected instances, and the leader releases others in their place. It doesn't evict those first: if all are protected, that would stop the whole pool and save nothing. So they end without a drain, as in a reclaim. Pods on a lost node give no such answer, and keep their timer.
- **Test:** `TestACutIsMetBesideAnyProtectedMachinesThatFitItsBudget`.
- **The first fix was incomplete.** A tester protected 4 of 10 and cut to 4, and the only machines left were evicted ones. Those now return to service. A stand-in was also another model's only machine, and now comes from the same pool first (`TestADrainedRentalServesAgainOnlyIfItIsReturning`).
