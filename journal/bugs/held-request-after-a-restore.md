# A restore took a request that had been held for the claim for unsent

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** A backup was taken during a cluster's first launch. After its restore, the second type's machines were released while they served, and the rating was 0 for 5 minutes.
- **Cause:** A request that waits for [the claim](founded-before-the-listing.md) was withdrawn without a call, as one that nobody had sent. The lost versions had sent it.
- **Fix:** After a restore or a doubtful restart, that waits until the listings have caught up. If they show its machines, [it is settled](cut-waits-for-an-open-request.md).
- **Test:** `TestARestoreTakesNoRequestThatWasHeldForTheClaimForUnsent`.
