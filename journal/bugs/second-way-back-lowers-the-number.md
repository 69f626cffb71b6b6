# A second way back to `ea6c255` lowered the version number

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** A cluster went back, was upgraded, and went back again within 17 minutes. Its number was then about a million under one that had been used.
- **Cause:** That release's restore sets the number to the time, and leaves no other mark. The upgrade's roll call added a million to it.
- **Fix:** A number that is beyond 32 bits follows the clock, as after any restore.
- **Test:** `TestNumbersThatFollowTheClockStayBehindIt`.
