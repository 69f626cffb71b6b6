# A launch from before a restore landed beside a full pool

- **Found by:** an independent tester, on real processes.
- **How it showed:** A `CreateFleet` that was held up for longer than the lag made $1.80 on $1.
- **Cause:** A restore dropped the open requests, and EC2 accepts a signed call for 15 minutes.
- **Fix:** They become debts, which keep their money until they are listed or have expired. One that the restored version has whole is repeated once, for its outcome.
- **Test:** `TestARestoreHoldsTheMoneyOfALaunchThatMayStillLand`, `TestARestoreFromALogWithAnOpenLaunchGetsItsOutcome`, `TestARestoreHoldsNothingForALaunchThatAnInformantSawSettled`.
