# A new cluster rented beside machines that no listing showed yet

- **Found by:** a reading of the code.
- **How it showed:** Every disk was lost just after the first pool was rented. The cluster that was founded anew saw an empty listing, and rented a second pool.
- **Cause:** To a listing that lags, that looks just like a first start.
- **Fix:** A cloud's record of tokens doesn't lag. Every cluster's first request uses one token that belongs to the tag, and no other request is sent until it has an outcome. If the token is taken, the cluster waits for the listings. It also waits if a listing shows any machine of an earlier cluster, ended or not.
- **Cost:** Where listings lag, the first pool's other requests go one call and one version later. A cluster that is founded under a used tag waits 5 minutes on EC2, even if the earlier one ended all its machines.
- **Tests:** `TestAClusterThatIsFoundedAnewCountsMachinesThatNoListingShowsYet`, `TestAClusterThatIsFoundedAnewRentsNothingWhateverBefallsItsClaim`, `TestAFirstStartDoesNotWaitForTheListingsThoughItsFirstRequestFails`, and "only one request is the first" in the providers' contract.
- **What failed, or was guessed wrong, and what is left:** A wait at every founding is simpler, but every first start on EC2 would serve nothing for 5 minutes. Saving the first request alone would have taken the rest out of the first pool. AWS documents the refusal of a reused token, but the page that was read doesn't say how long it keeps a fleet's. If it has forgotten it, or an earlier release began the lost cluster, [only the listing is left](founded-without-a-token.md).
