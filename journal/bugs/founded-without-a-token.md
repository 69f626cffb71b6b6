# A new cluster rents beside unlisted machines that left no token

This is what [the claim of a tag](founded-before-the-listing.md) leaves open.

- **Found by:** a reading of the code, and then shown on real processes, on a mock of EC2 with a lag of 40 s.
- **How it shows:** A cluster is lost just after it has rented all its machines, and another is founded at once. If `c2b517d` began the first, or EC2 has forgotten the tag's first token, the bill reaches $1.90 on a budget of $1.
- **Cause:** Every listing is empty, every ID is unknown and the token is free, just as at a first start. The lost workers can't speak up either, since they get no name until EC2 can tag them. So any first launch before the lag has passed can overspend.
- **What was tried:** Waiting out the lag at every founding, which is the only fix. Every first start on EC2 then serves nothing for 5 minutes. The independent scripts for EC2 need a first pool within one to two and a half minutes, and all 19 failed. It was dropped.
- **Not tried:** Taking the token again whenever a cluster rents from nothing. That would narrow the forgotten token's case, close neither case, and add a call to each such rent.
- **Test:** `TestKnownIssueAClusterThatIsFoundedAnewCountsUnlistedMachinesThatLeftNoToken`.
