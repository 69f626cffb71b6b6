# A slow API server rented no Pod

- **Found by:** an independent tester.
- **How it showed:** At 0.8 s a call, every launch ran out of time.
- **Cause:** Four calls had to fit in 3 s, and each repeat made them all again.
- **Fix:** A repeat begins by writing the receipt that was ready, so only one call has to fit.
- **Test:** `TestASlowAPIServerStillSettlesALaunch`.
