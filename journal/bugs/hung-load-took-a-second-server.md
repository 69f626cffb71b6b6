# A load that hung its server took a second one

- **Found by:** an independent check on real processes, with three servers whose only thread hung in a new version's load.
- **How it showed:** At `load_timeout` a second server began the same load, and hung too. The other models failed 144 of 1,050 queries.
- **Cause:** The worker resumed its versions when the load's call ended, though the server was still silent. The machine then looked lost, and the leader moved the copy before it heard of the failure.
- **Fix:** The versions stay paused until the server answers, or the machine has reported the failure and left.
- **Test:** `TestVersionsStayPausedOnAServerThatIsStillSilentWhenItsLoadRunsOutOfTime`.
