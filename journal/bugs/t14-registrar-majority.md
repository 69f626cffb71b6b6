# T14: no ID is granted for 6 s after a majority of registrars restarts

**Found by** a reading of the documents. It is not fixed, because the wait is what promise 1 needs.

An ID may have been granted by just the two registrars that then died, and answered by a dispatcher that died too. Nothing alive knows of it, and its repeat looks like any new ID. So for the 5 s of the ID window, no ID of a caller's can be granted. The other second covers the age that a query may have.

A disk would end the wait only with a sync before every vote, and an old copy of it would look like the newest (`registrar-restarts.md`). Dispatchers that replay their recent wins can't speak for one that died.

A second reading tried the graceful case, in which a registrar could hand its keys to its next run in a file. The file can name the run that wrote it, but not that no other run has read it since, and granted more.
A rolling restart needs none of that: each registrar says when it votes, and no query is lost (`TestRollingRestartLosesNoReservation`).

Queries without an ID are served meanwhile.
