# Lost versions brought no halt

**Found by.** An independent test.

**How it showed.** Old disks undid a cut, if the dispatcher that knew was over 256 versions behind, or if all dispatchers had restarted. In the second case numbers were used twice.

**Cause.** A version that had left the history passed, and a restarted dispatcher's answer to the roll call counted as evidence that nothing was lost.

**Fix.** Each roll call begins an epoch, and the state keeps each epoch's range of numbers, so a version can be judged without its hash. Numbers are skipped unless a running dispatcher vouches. They skip to the clock, since a fixed skip from one old disk gives the same numbers twice. The versions in the cloud's tokens and release marks are judged in the same way.

**Tests.** `TestALossIsNoticedHoweverLateItsWitnessComes`, `TestNoNumberIsReusedWhenEveryDispatcherRestartsToo`, `TestALossIsNoticedFromTheCloudAlone`.

**What else was tried, and what is left.** EC2 keeps no mark of a release, so there only a lost launch shows.
