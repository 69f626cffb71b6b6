# H19: a removed dispatcher that still ran never joined again

- **Found by:** an independent test, on real processes. Another found the same after a restore.
- **How it showed:** It said ready, and the next dispatcher's death was a full outage.
- **Cause:** The leader kept a removed name out until its process restarted, against the manual.
- **Fix:** A dispatcher that reports is enrolled, and one that was leaving because of its removal stops doing so.
- **Tests:** `TestARemovedDispatcherThatStillRunsJoinsAgain`.
- **What failed, or was guessed wrong:** An open link isn't enough, or a frozen dispatcher would be back at once. One that reports only through a peer joins when it reaches the leader itself.
