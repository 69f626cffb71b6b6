# Six seconds of errors stopped shared models for a minute

**Found by** an independent tester. Shared servers said 500 for 6 s, and every model was then refused for over 60 s. If only one did, new machines loaded nothing for as long.

**Cause.** The worker loads such a version again, and that fails. The leader saw a copy go from loading to failed, took it for one that had never loaded, and barred its version for a minute.

**Fix.** The leader remembers that the copy had been held. It is tried again after 2 s, and then after twice as long each time. That costs a broken server five more loads of each version.

**Test.** `TestACopyThatFailsToLoadAgainIsSoonRetriedThoughOthersServe`.
