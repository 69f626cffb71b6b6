# V11: a launch that stalled in the cloud's write landed after a cut

- **Found by:** a reading of the code, confirmed by an independent test that delayed the disk.
- **How it showed:** The ledger rose to $1.995 on a budget of $0.30, for a few seconds.
- **Cause:** The simulated cloud checked the expiry before it wrote.
- **Fix:** An append writes the entries, and then the header that makes them count. The expiry is checked between the two.
- **Tests:** `TestALaunchThatTheDiskHoldsUpPastItsExpiryRentsNothing`.
- **What failed, or was guessed wrong:** A stall that begins inside the write of the header still lands late. No check can follow the last write, and a cut that waited for the outcome could never be saved while the cloud is down. The cut is reported as pending meanwhile.
