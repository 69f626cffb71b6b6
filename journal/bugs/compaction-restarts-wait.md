# A compaction of the log began the wait for the listings again

- **Found by:** a reading of the code.
- **How it showed:** In virtual time, controllers that restarted after a compaction waited the cloud's whole lag a second time after a restore.
- **Cause:** [How long each wait has lasted](long-waits-begin-again.md) was only in the log's entries.
- **Fix:** Snapshots hold it too. A restore drops it.
- **Test:** `TestTheWaitAfterARestoreOutlastsACompactionOfTheLog`.
