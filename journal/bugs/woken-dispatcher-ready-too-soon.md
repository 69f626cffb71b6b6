# A dispatcher that woke after most registrars had restarted refused new IDs for 3 s

**Found by** an independent tester.

**How it showed.** 17 s after the faults, a window had 92 to 96% in time.

**Cause.** An undated request counts as 3 s old. The new registrars' clocks couldn't show that the dispatcher's host hadn't slept in those 3 s, so their votes rightly didn't count. But it said that it was ready.

**Fix.** It says so only once a majority's clocks reach that far back. A caller that has no other gateway, or ignores readiness, still gets `unavailable` for those 3 s.

**Test.** `TestAReserverThatWakesAfterALossAsksForNoLoadThatItWouldRefuse`.
