# Reaching the registrars through another dispatcher

**Found by** a reading of the code. A Go client or proxy that reached only a dispatcher which was cut off from the registrars got `unavailable` for as long as the cut lasted, though that dispatcher's peers were well. And once IDs were held by renewal, such a cut ended every long query in the cell.

**Fix.** After 0.5 s without a majority, a reserver opens a second one whose connections are tunnelled through peers, each to one registrar. The registrars' protocol runs from end to end, so the peer decides nothing, and the proof of one winner is unchanged. The dispatcher still says that it has no registrars, so clients and machines prefer the others.

**Test.** `TestADispatcherThatIsCutFromTheRegistrarsReachesThemThroughAPeer`.

**Cost.** While the registrars are really out, each dispatcher makes three handshakes with a peer every 1.5 s.
