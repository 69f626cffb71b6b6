# A registrar said that it voted though its grants counted for nothing

**Found by** an independent tester.

**How it showed.** With no leader and half of the dispatchers gone, a rolling restart by the manual ended all service with IDs.

**Cause.** "Voting" meant only that its copies were done.

**Fix.** It also means briefed, and accepted by a majority. A spare registrar therefore never says so until it is added.

**Test.** `TestARegistrarThatIsNotBriefedOrNotAcceptedDoesNotSayThatItVotes`.
