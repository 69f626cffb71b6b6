# A restore made another model the default one

- **Found by:** an independent tester, on real processes.
- **How it showed:** With a backup from before the first worker, every query for `ranker` got the scores of `ads`.
- **Cause:** The restored model had no name, and the leader chose the one with most workers.
- **Fix:** The name is a fact that every informant hands on, and a late one overrules a guess. With no informant, the leader waits 4 s for the workers, and names none if they run several models.
- **Test:** `TestARestoreMakesNoOtherModelTheDefault`.
- **What is left:** With no informant at all, and only one model's workers for 4 s, that model is named. It looks just like the first worker of a new cluster.
