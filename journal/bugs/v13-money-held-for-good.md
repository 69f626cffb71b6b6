# V13: a rejected launch or a forgotten instance held its money for good

- **Found by:** an independent test, on real processes and a loopback mock of EC2.
- **How it showed:** No stand-in was rented, a cut stayed pending, and one open request stopped all renting after a single throttle.
- **Cause:** Only an outcome from the cloud could settle a request. Open requests filled the pacer's room. The queue stopped at the first machine that was too dear. A forgotten instance draws a denied permission, which did not start the 10 minutes.
- **Fix:** See [unsettled-requests.md](../unsettled-requests.md). A request that has failed takes no room, the queue skips what doesn't fit, and an instance whose release fails is looked up again.
- **Tests:** `TestALaunchThatWasOnlyEverRejectedHoldsNoMoney`, `TestARequestInDoubtHoldsItsMoneyForABoundedTimeAndDelaysNoOther`, `TestADearMachineThatWaitsForMoneyHoldsUpNoCheapOne`, `TestReleasesWorkInAZonesOutageAndForAForgottenInstance`.
