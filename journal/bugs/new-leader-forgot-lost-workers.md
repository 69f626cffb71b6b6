# A crashed worker raised no alert if the leader changed

- **Found by:** an independent tester, on real processes.
- **How it showed:** A worker of the operator's own crashed, and the leader was restarted 10 s later. `LarkspurWorkerUnwell` never fired.
- **Cause:** Only the leader's memory had the loss.
- **Fix:** A dispatcher tells each new leader of its last 10 minutes' losses, up to 256. One that has since come back elsewhere and been stopped is named too.
- **Test:** `TestANewLeaderLearnsWhichOfTheOperatorsWorkersAreLost`.
