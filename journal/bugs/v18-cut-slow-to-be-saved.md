# V18: a cut was slow to be saved

- **Found by:** an independent test, on real processes.
- **How it showed:** 16 to 38 s on `bursty-classes`, with no fault. And 23 to 45 s just after the controllers' disks slowed to 1 or 2 s a sync.
- **Cause:** A round waited for the plan and the rehearsal however long they took. On the disks, the leader was the first to save and so fell silent, and each step of the elections that followed took a slow save.
- **Fix:** After 2 s the round shrinks the pool in proportion, and saves a provisional rating. A follower whose leader is silent times a save of its own before it campaigns, and waits if that is slow. The leader's own slow save lengthens its check of the quorum. In virtual time the 23 s became 5, and the 45 became 9.
- **Tests:** `TestACutIsSavedInTimeWhileThePlannerIsSlow`, `TestDisksThatAllSlowDownAtOnceCostNoElection`.
- **What failed, or was guessed wrong, and what is left:** If the leader's disk stays quick and the others' slow down, it can't tell that from a partition, and steps down. It stands again at once, and its followers let it, but the change takes four to eight saves: up to 16 s at 1 s a sync. Replacing a frozen leader costs one more save. `TestKnownIssueAChangeIsSavedWithin10sOfTheFollowersDisksSlowingDown` shows both. A follower could say that it is about to save, but a leader that was cut off just then would keep its dispatchers from its successor for as long as it waited. That wasn't built.
