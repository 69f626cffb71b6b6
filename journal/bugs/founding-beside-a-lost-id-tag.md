# A cluster that was founded anew under `{id}` paid twice

- **Found by:** an independent tester, on real processes.
- **How it showed:** EC2 billed $1.20 on $0.60, and `status` said $0.60.
- **Cause:** A new tag was taken as proof that nothing ran, though the lost cluster's instances had another tag of the same pattern.
- **Fix:** Such a founding lists the whole pattern before it rents, and for one lag. It waits out the lag if it finds anything. A live cluster of the same pattern now counts against a later one's budget too.
- **Test:** `TestAFoundingUnderANewTagCountsWhatALostClusterLeft`, `TestAListingShowsJustWhatItsScopeCovers`.
- **What is left:** A lost cluster of which EC2 lists nothing yet. [The design](../restore-facts.md) has the choice.
