# Lost versions brought no halt

**Found by.** An independent test.

**How it showed.** Old disks undid a cut, if the dispatcher that knew was over 256 versions behind, or if all dispatchers had restarted. In the second case numbers were used twice.

**Cause.** A version that had left the history passed, and a restarted dispatcher's answer to the roll call counted as evidence that nothing was lost.

**Fix.** Each roll call begins an epoch, and the state keeps each epoch's range of numbers, so a version can be judged without its hash. Numbers are [always skipped](roll-call-takes-lost-number.md). The skip grows with the clock, since a fixed one from one old disk gives the same numbers twice. It first went to the time in milliseconds, which an end-to-end test showed not to fit the 32 bits that a record has for a reply's version. The versions in the cloud's tokens and release marks are judged in the same way.

**Tests.** `TestALossIsNoticedHoweverLateItsWitnessComes`, `TestNoNumberIsReusedWhenEveryDispatcherRestartsToo`, `TestALossIsNoticedFromTheCloudAlone`.

**What else was tried, and what is left.** On EC2 the mark is a tag on one instance for each version that releases. It is set beside the release, with no retry, so that it can't delay a cut, and it goes when EC2 forgets the instance. It has not been tried on AWS itself.
