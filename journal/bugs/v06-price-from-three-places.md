# V6: a catalog change overspent on EC2

- **Found by:** an independent test, on real processes and a loopback mock of EC2.
- **How it showed:** $3.40 an hour on a budget of $2, while `status` said $1.87. After an edit of the settings file, a new leader took a launched request for a refused one, or never ended its instances.
- **Cause:** The price came from the time of the order, the market from the time of the request, and the instance types from the leader's start-up file.
- **Fix:** The request holds all three, from one version of the saved catalog, and the provider has no catalog. A queued machine whose price has changed is dropped and ordered again. An on-demand request whose price has risen is never sent again, since EC2 enforces no cap on it. A request that was saved without instance types takes the saved catalog's, if the price and market still agree.
- **Tests:** `TestARequestTakesItsPriceMarketAndInstanceTypesFromOneCatalog`, `TestARequestInDoubtIsNotRepeatedOnceItsUncappedPriceHasRisen`, `TestARejectedRepeatFreesNoMoneyUntilItsMachinesHaveEnded`.
- **What failed, or was guessed wrong:** Saving the template and subnets in the request too was considered. They don't decide the bill, and a saved template that is wrong could never be corrected. A mismatch is settled as in [unsettled-requests.md](../unsettled-requests.md).
