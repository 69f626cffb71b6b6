# `status` counted a machine twice as it moved

- **Found by:** the test command on 2 cores. `TestARealModelThatTurnsSlowStaysInTheRating` saw two machines serve in a pool of one.
- **Cause:** The count sums each dispatcher's latest report, and the old dispatcher's still had the machine. That is from a reading: the failed run's logs don't show the move.
- **Fix:** A machine that another dispatcher reports is taken out of the old one's report.
- **Test:** `TestAMachineThatHasJustMovedIsCountedOnce`.
- **Left:** An old dispatcher that reports once more before it notices the move counts it again, until its next report.
