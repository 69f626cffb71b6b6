# Old disks rented the lost machines again

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** With listings 60 s late, the bill was $3.70 on a budget of $2 when the halt came.
- **Cause:** Only a restore waited for the listings.
- **Fix:** So does a roll call, unless some dispatcher has met no silence from a controller since its last version. That one can have missed no leader.
- **Tests:** `TestOldDisksRentNothingUntilTheListingsHaveCaughtUp`, `TestAFullRestartThatTheDispatchersSawRentsAtOnce`.
- **What failed, or was guessed wrong, and what is left:** At first any running dispatcher spared the wait, and an independent test got past that by cutting them off. A partition that refuses connections looks like controllers that are down, and [was dealt with later](launches-without-a-witness.md).
