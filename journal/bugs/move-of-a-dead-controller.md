# A restart of the newcomer stopped the move of a dead controller for good

- **Found by:** an independent tester.
- **How it showed:** All three live controllers ran, and nothing could be saved.
- **Cause:** The newcomer was promoted a round before the dead one was removed. Two of four voters can't vouch for a recovery, so it waited for the dead one.
- **Fix:** Once the newcomer has the log, a voter that is to leave and doesn't keep up leaves first. One that is well still leaves last, since another may be the dead one.
- **Test:** `TestTheSuccessorOfADeadMemberMayRestartAfterAnyStep`.
