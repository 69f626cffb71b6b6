# V11: a launch that stalled in the cloud's write landed after a cut

- **Found by:** a reading of the code, confirmed by an independent test that delayed the disk.
- **How it showed:** The ledger rose to $1.995 on a budget of $0.30, for a few seconds.
- **Cause:** The simulated cloud checked the expiry before it wrote. The expiry was also on a clock that could be set back.
- **Fix:** An append writes the entries, and then the header that makes them count. The expiry is checked between the two, and again after the header, which is put back if it came late. The cloud's clock never runs slower than the monotonic one. A launch takes its expiry only from a reply on the same connection, since a restarted cloud may have another time.
- **Tests:** `TestALaunchThatTheDiskHoldsUpPastItsExpiryRentsNothing`, `TestALaunchThatStallsInItsLastWriteRentsNothing`, `TestALaunchWhoseHeaderLandsLateIsTakenOutOfTheFile`, `TestASteadyClockIsNeverSetBack`, `TestALaunchExpiresOnACloudThatRestartedWithItsClockSetBack`.
- **What failed, or was guessed wrong, and what is left:** It was first thought that no check can follow the last write. Someone who reads the file between the late header and its undoing still sees the rent, and a crash just then keeps it, dated before its expiry. No write to a disk can be made conditional on the time at which it lands.
- **What that broke:** The check before the write had gone. So a launch that had long expired was written, and then found late. It never counted, but whoever read the file's lines saw the rent for a moment. The script's control showed that on a single core, in three runs of four. The expiry is now checked before the write too (`TestALaunchThatHasExpiredIsNeverWritten`).
