# V12: one instance blocked every release, and a large cut crawled

- **Found by:** an independent test, on real processes and a loopback mock of EC2.
- **How it showed:** Five instances ran 100 s after `budget 0`. A cut of 4,000 took 320 s where EC2 allows 150.
- **Cause:** One pacer and one order served all releases. A throttle shrank the call to its head, which never ended. A limit on calls was taken for a limit on instances.
- **Fix:** Instances that a call left running go behind all others, and are tried in halves. A throttled call for one instance lengthens the gap between calls.
- **Tests:** `TestInstancesThatWillNotEndHoldUpNoOther`, `TestALargeCutKeepsUpWithLimitsOnBothCallsAndInstances`. The cut of 4,000 takes 150 s.
- **What failed, or was guessed wrong:** Lengthening the gap at every throttle ends at the longest gap, since half of all calls are throttled in the steady state, and that wastes a small bucket. Halving inside the provider would make thousands of calls in an outage.
