# A change that `versions` didn't list was saved when a partition healed

- **Found by:** an independent tester.
- **How it showed:** The budget rose 13 s after the command had ended in doubt, in 7 of 24 tries.
- **Cause:** The call waited in a closed socket, and `versions` waited only for changes that had arrived.
- **Fix:** Each try first gets a ticket from the leader. `versions` voids those that haven't come back, and so does a new term. Voiding at once would let a caller who polls `versions` starve a distant operator's cut, so it waits up to 2 s for a young ticket. A change costs one more round trip.
- **Test:** `TestAChangeThatTheVersionsLackIsNeverSaved`, `TestACommandWhoseTicketIsVoidedSendsItsChangeAgain` and `TestListingTheVersionsVoidsNoYoungTicket`.
- **A mistake in the fix:** A second tester deposed the leader during that wait, and it still answered. It now confirms its majority again (`TestALeaderThatIsDeposedWhileItWaitsForATicketListsNoVersions`).
- **What is left:** A request without a ticket, as from curl, gets one when a controller reads it. If it is held up before that, it is byte for byte a new request.
