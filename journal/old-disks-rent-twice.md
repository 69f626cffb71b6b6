# Old disks rented the lost machines again

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** With listings 60 s late, the bill was $3.70 on a budget of $2 when the halt came.
- **Cause:** Only a restore waited for the listings.
- **Fix:** So does a roll call in which no dispatcher vouches, or one is silent and none has the latest version.
- **Tests:** `TestOldDisksRentNothingUntilTheListingsHaveCaughtUp`.
- **What failed, or was guessed wrong, and what is left:** On EC2 nothing is rented for 5 minutes after a restart of the whole cluster. To wait after every roll call would also cover dispatchers that had all been cut off, at that price for each restart of a lone controller.
