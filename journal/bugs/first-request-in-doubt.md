# A first request that lost its token was never settled

- **Found by:** an independent test of [the claim of a tag](founded-before-the-listing.md), on real processes.
- **How it showed:** Under a used tag, one server error on the first launch kept its type from being rented for 25 minutes. Under a new tag, 20 s of errors had a request and its stand-in contend for the token, and the cluster took itself for another.
- **Cause:** A refusal of the token was believed only if no copy was in doubt, and was always blamed on another cluster.
- **Fix:** In doubt, it is believed once another of the cluster's requests has the token, or once the listings have caught up. First requests go on being sent during the wait, which ends if one proves to have the token. One that has no outcome after 10 s holds up no other type.
- **Tests:** `TestAFirstStartInAnOutageTakesItsOwnRequestsForNoOtherClusters`, `TestAFirstRequestInDoubtUnderAUsedTagWaitsOnlyForTheListings`, `TestAFirstRequestWithoutAReplyHoldsUpNoOtherType`.
- **What failed, or was guessed wrong:** The refusal alone is no proof. A copy may have launched, and the repeat differ because a controller has other subnets or another template.
