# A canary got every shopper while the sound version was away

**Found by** an independent tester, on real processes. A canary of 5% gave only NaN. While the old version's one worker was paused, the canary answered 389 of 400 shoppers with status 200, also after the leader had rolled it back.

**Cause.** Any version with a machine stood in for one without, unless it was a shadow. Five places chose a stand-in: the router, the packing of tensors, the gateway's reading of a ranking query, the dispatcher and its relay.

**Fix.** `rollout.Model.MayStandIn` decides, from what a model already saves, and dispatchers and clients get the result with the routes. A version may stand in if it has had all the shoppers or has passed the latest rollout's canary, and hasn't been taken back since.
The dispatcher also checks a stand-in that a client has chosen. The rating no longer counts an unproven version's machines for other versions' shoppers.

**Cost.** Those shoppers are refused while their version is away. That includes a restore that finds only your own workers of a version which nobody can vouch for, a rollout with `--canary 0` until it ends, versions that a cluster was founded with side by side, and an arm that passed its canary before a later rollout, since only the latest pass is saved.

**Tests.** `TestAnUnprovenVersionGetsNoShoppersOfOneThatIsAway`, `TestWhichVersionsMayStandIn`, `TestNoQueryIsPackedForAnUnprovenVersionInPlaceOfOneThatIsAway`, `TestARankingQueryIsNotReadForAnUnprovenVersionInPlaceOfOneThatIsAway`, `TestACanarysMachinesAreNotRatedForTheShoppersOfAVersionThatIsAway`.
