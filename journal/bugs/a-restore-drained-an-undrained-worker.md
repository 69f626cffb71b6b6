# A restore drained a worker that had been undrained

- **Found by:** An independent tester, on real processes.
- **How it showed:** A registrar was down between a drain and its undrain. A restore of an earlier backup drained the worker again, so a cluster with one worker answered nothing.
- **Cause:** Informants were heard in the order of their hashes, and each could only add drains. Likewise a stale one repeated the rollback of a version that had been rolled out again. And a late informant with nothing to keep wasn't saved as heard, so an earlier version then passed for news.
- **Fix:** A roll call hears the latest informant first, and a late one is saved as heard. The restore remembers which version told it of each drain, and a descendant of that version that lacks the drain ends it.
- **Cost:** A late informant may take one more roll call.
- **What stays:** If the stale informant is heard well before any other, its drain is in force until then, and its rollback stands.
- **Tests:** `TestARestoreDrainsNoWorkerThatWasUndrained`, `TestALateInformantEndsTheDrainThatAStaleOneToldOf`, `TestAStaleInformantDrainsNothingAfterALateOneThatKnewBetter`, `TestARollCallHearsTheLatestInformantFirst`.
