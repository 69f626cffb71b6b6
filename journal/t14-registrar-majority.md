# T14: no ID is granted for 6 s after a majority of registrars restarts

**Found by** a reading of the documents. It is not fixed, because the wait is what promise 1 needs.

An ID may have been granted by just the two registrars that then died, and answered by a dispatcher that died too. Nothing alive knows of it, and its repeat looks like any new ID. So for the 5 s of the ID window, no ID of a caller's can be granted. The other second covers the age that a query may have.

A disk would end the wait only with a sync before every vote, and an old copy of it would look like the newest (`registrar-restarts.md`). Dispatchers that replay their recent wins can't speak for one that died.

Queries without an ID are served meanwhile, and those that hold their IDs keep them (`TestAHoldOutlastsARestartOfEveryRegistrar`).
