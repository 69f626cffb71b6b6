# A zone whose dispatcher had just joined was taken for lost

**Found by.** `TestPodsInZonesAreSharedByModels`, once, on a busy host: "2 small/zone-b released", 4 s after the first machines came up. 14 more runs beside busy loops didn't show it.
The test was first weakened, which was wrong. It is as strict as before again.

**Cause.** A recent fix made the leader avoid a zone that has silent dispatchers and no machine. A dispatcher sends no summary until a saved version lists it, so it counted as silent in the round that listed it.
If the leader's look at the zones, once a second, fell in that round, the first pool got four machines in the other zone. A second later the zone was back, and got its two. The two spare ones went once all six were up.
In virtual time that gives the very same line. The rollout, the sharing and a slow planner, which were the first guesses, have no part in it.

**Fix.** A dispatcher that has joined in the last 8 s, and whose first summary is still to come, doesn't count as silent.

**Cost.** A zone that is lost just between those two is seen to be silent up to 5 s later.

**Test.** `TestAZoneWhoseDispatcherHasJustJoinedIsNotTakenForLost`.
