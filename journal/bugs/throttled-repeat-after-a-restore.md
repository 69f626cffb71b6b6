# A throttled repeat after a restore ends machines that serve

- **Found by:** an independent test of [an earlier fix](backup-from-a-launch.md), on real processes.
- **How it showed:** EC2 filled 4 of a backup's open request for 16, and a later request launched the rest. After the restore, `CreateFleet` was throttled for 3 s. The 12 were ended, and the rating fell from 9,196 to 2,694 while nothing could be rented.
- **Cause:** `freeNames` holds those machines back only while a call for the request is in flight. Between tries, `adopt` finds their names taken and releases them.
- **Fix:** Still open. None was tried.
- **Test:** `TestKnownIssueARestoreKeepsTheRestOfAPartlyFilledRequestWhoseRepeatIsThrottled`. It passes if the repeat isn't throttled.
