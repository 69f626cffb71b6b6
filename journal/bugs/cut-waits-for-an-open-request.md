# After a restart or a restore, an open request held a cut up for 5 minutes

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** The controllers and one dispatcher restarted during a launch on EC2, or a backup from then was restored. Its machines stayed out of the rating, and a cut that kept some of them ended none, until the listings had caught up.
- **Cause:** The wait that keeps old disks from renting twice also held back the call that fetches a request's outcome. Without one, no machine of the request can be told from another.
- **Fix:** Once a listing shows an instance with the request's token, a repeat can launch nothing, so it is sent at once. A restore now keeps such machines too, where it released them for a pending cut.
- **Test:** `TestAnOpenRequestWhoseMachinesAreListedWaitsForNoOtherListing`.
