# Spare machines were released just after a zone had died

- **Found by:** seed 15 of the zoned fault schedules.
- **How it showed:** 450 ms after a zone was lost, 25 machines of another were released as not needed. The rest had a limit of 1,794 on a demand of 4,000.
- **Cause:** The leader held releases back only once a dispatcher had been silent for 600 ms, though it had seen that one's connection close. When the dispatcher returned, its lost machines counted as present for 300 ms more.
- **Fix:** Releases wait from the close, and for those 300 ms.
- **Cost:** After a dispatcher's death, a spare machine is billed for under a second more.
- **Test:** `TestZonesKeepEveryPromiseUnderOneFaultAtATime`, with that seed.
