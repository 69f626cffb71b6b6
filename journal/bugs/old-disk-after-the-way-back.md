# A disk from before the way back stopped all three controllers

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** A cluster went back to `c2b517d`, and was upgraded again. One controller had a disk from before the way back. All said that two disks were empty, and asked for a restore. In a rolling upgrade, that one called its folder another cluster's.
- **Cause:** Only the old log had a name, and a log without one counted as empty if it was further on.
- **Fix:** Where a majority's logs are further on and would get that very name, the named one counts as merely old. For a peer of the earlier release, that name is worked out from the log that it sends.
- **Test:** `TestADiskFromBeforeTheWayBackIsMerelyOld`. The rolling case needs the earlier binary, and was checked on real processes only.
