# A change of leader started the wait for dead machines again

**Found by.** An independent test.

**How it showed.** With a graceful restart of the leader 12 s after two hosts were lost, the demand was met 5 s late.

**Cause.** Only the leader knew how long a machine had been missing.

**Fix.** It sends the list of missing machines through the log, without a version. A new leader that misses one of them too adds the time since.

**Tests.** `TestAChangeOfLeaderDoesNotStartTheWaitForDeadMachinesAgain`, `TestAMachineThatIsBackOwesNothingToThePreviousLeader`.

**What else was tried, and what is left.** A mark on the machine in a version would have made a version of every flap.
