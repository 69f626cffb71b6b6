# A rollout on the operator's workers stopped half way in light traffic

- **Found by:** an independent test of the fixes, on real processes.
- **How it showed:** The weights stayed at 50% each, though either version alone was rated over the demand.
- **Cause:** A new rule had weights wait until the declared workload was held too, which these workers had never done.
- **Fix:** It applies only to a model with rented machines, since only those go with their version's weight.
- **Tests:** `TestARolloutEndsOnWorkersThatHoldOnlyTheLighterTraffic`.
