# H25: a machine that never came up was never replaced

- **Found by:** an independent test, on real processes and a loopback mock of EC2.
- **How it showed:** It was still billed after 230 s, while one listing a minute failed.
- **Cause:** Each hiccup of the cloud, and each gap in the summaries, started the wait again.
- **Fix:** The wait adds up the time in which the machine could have been seen.
- **Tests:** `TestAMachineThatNeverComesUpIsReplacedThoughTheCloudHasHiccups`.
