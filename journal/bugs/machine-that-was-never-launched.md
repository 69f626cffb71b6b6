# A machine that was never launched held its money for ever

- **Found by:** random edits, lost replies and restarts in virtual time, in 1 run of 1,500. `c2b517d` has the same code.
- **How it showed:** A machine was released by its name. EC2 calls that a malformed ID, so it would never count as ended, and a cut below its price would stay pending.
- **Cause:** One version settled a throttled or withdrawn request, and dropped one of its machines as not needed. The saved version still had the request, so the machine was drained like one that may run.
- **Fix:** It is removed, like any queued machine. For one that is saved already, the EC2 provider takes a name that is no instance's ID for ended.
- **Tests:** `TestAMachineThatIsQueuedAgainAndDroppedInOneVersionIsGone`, `TestWhatIsNoInstancesIDHasEnded`.
