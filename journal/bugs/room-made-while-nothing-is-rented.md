# A slow machine made room for a replacement that couldn't be rented

- **Found by:** an independent reading of the code, confirmed in virtual time.
- **How it showed:** After a restart that no dispatcher vouched for, a degraded machine on a full budget was released, up to 5 minutes before anything could be rented.
- **Cause:** Only the wait after a restore held that back.
- **Fix:** This wait does too.
- **Test:** `TestNoMachineMakesRoomForAReplacementThatCannotBeRentedYet`.
