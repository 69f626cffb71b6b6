# T1, Z1: a graceful restart of a small pool's dispatcher refused 100 ms of queries

- **Found by:** an independent test, on real processes. CI's `TestPromisesHoldThroughFaults` failed now and then in the window of its restart.
- **How it showed:** `overloaded: no machine is serving` while every machine was up, twice in a rolling restart.
- **Cause:** The old cell and the new one both announced a weight of 0, so clients spread over all dispatchers, and standbys refused. The last machine was held back for 100 ms. On the way home the machines came one by one, so the pool was in two cells for a second.
- **Fix:** An opening or closing cell announces `route.LastResort`, which gets load only while nothing has more. A query with no machine at hand waits while the pool is rated. The last machine goes as soon as the relay has another cell, and what the old cell has no room for follows it. Machines that belong in one cell follow the first that leaves. A dispatcher that has just started takes no settled machine for 400 ms.
- **Tests:** `TestAGracefulRestartOfALoneCellsDispatcherMissesNextToNothing`, `TestAQueryWaitsForAMachineOnlyWhileThePoolIsRated`.
- **What failed, or was guessed wrong:** A standby first announced the same weight as an opening cell. A cell then saw its own machines reflected there, took them for survivors, and gave a fatal query its last server. So standbys have the lower weight `route.Relaying`. Machines also came home before clients had dialed the restarted dispatcher, hence the 400 ms. With one accelerator and two small machines, 2 queries of 6,000 are still refused in one seed of four.
