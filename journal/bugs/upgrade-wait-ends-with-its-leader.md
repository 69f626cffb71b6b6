# An upgrade's wait for listings ends with its leader

- **Found by:** a reading of the code.
- **How it showed:** In virtual time, the controllers started on old disks of format 4, which lacked a launch that no listing showed yet. The dispatchers had restarted too. One controller went down, so format 5 wasn't saved, and the leader changed. The next rented beside the unlisted machines, over the budget.
- **Cause:** Only format 5 can hold `Config.Doubted`. Until then the wait is `leader.doubts`, in the memory of the leader that held the roll call.
- **Fix:** Still open. None was tried.
- **Test:** `TestKnownIssueAnUpgradesWaitForListingsOutlastsAChangeOfLeader`. It passes if the leader stays.
