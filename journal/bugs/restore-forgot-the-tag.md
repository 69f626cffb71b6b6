# A restore went back to an earlier EC2 tag

- **Found by:** an independent tester, on real processes.
- **How it showed:** EC2 billed $1.00 on a budget of $0.50, while `status` said $0.50.
- **Cause:** The tag came from the backup, and the listings showed nothing under it.
- **Fix:** Informants hand on their tags, and the listings cover them all. So no order among them is needed, and the controllers may have any.
- **Test:** `TestARestoreFindsTheMachinesOfALaterTagUnderEither`, `TestAListingShowsJustWhatItsScopeCovers`.
- **What is left:** With no informant, the instances under the later tag are counted and not adopted. A controller with the later tag stops, and says what to do. [The design](../restore-facts.md) says why.
