# An old file started an ended arm again

- **Found by:** an independent tester, on real processes.
- **How it showed:** An operator began to go back a version, and rolled that back. An arm that was later ended came back with an old file.
- **Cause:** The version that served still counted as taken back, and so as earlier than no other. An arm was remembered only if it lost its shoppers to an earlier version. That also missed an arm which was older than its control.
- **Fix:** An arm that a rollout ends by name is remembered, whichever version gains. A version that has shoppers keeps its place in the order. An operator's rollback asks for the control anew, and the leader's doesn't. Each rollback is saved in `Model.TakenBack` at once, where it was inferred from the latest rollout.
- **Cost:** More files need a higher `revision`.
- **Tests:** `TestAnEndedArmStaysEndedAfterAWayBackWasRolledBack`, `TestWhichVersionsAreTakenBack`.
