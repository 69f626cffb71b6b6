# Reaching the registrars through another dispatcher

**Found by** a reading of the code. A Go client or proxy that reached only a dispatcher which was cut off from the registrars got `unavailable` for as long as the cut lasted, though that dispatcher's peers were well. And once IDs were held by renewal, such a cut ended every long query in the cell.

**Fix.** After 0.5 s without a majority, a reserver opens a second one whose connections are tunnelled through peers, each to one registrar. The registrars' protocol runs from end to end, so the peer decides nothing, and the proof of one winner is unchanged. The dispatcher still says that it has no registrars, so clients and machines prefer the others.

**Test.** `TestADispatcherThatIsCutFromTheRegistrarsReachesThemThroughAPeer`.

**Cost.** While the registrars are really out, each dispatcher makes three handshakes with a peer every 1.5 s.

## With peers of `c2b517d`

**Found by** a run of a mixed cluster with only stock callers. A new dispatcher that was cut from the registrars kept its machines, and its old peers pass no query to such a cell. So nothing was served while the cut lasted.
It now gives them up when such a peer reaches the registrars. **Test:** `TestADispatcherWithoutRegistrarsGivesUpItsMachinesToPeersOfRevision0`.

## What is still `unavailable`

For the first 0.4 s of a cut, a dispatcher can't tell it from a stall of the registrars, and its queries run out of time. That is within the 10 s that a partition excuses, and their IDs may be sent again.
Two attempts that race, at dispatchers which each lack a different registrar, can each get one vote of the two that they see. One of them then can't tell who has the ID. Promise 1 allows that for an ID that was sent twice.
