# Dispatchers that missed the moves of all the controllers never got another version

- **Found by:** an independent tester.
- **How it showed:** After the partition had healed they dialed only stopped controllers, so no revocation reached them.
- **Cause:** No removal waited for a dispatcher.
- **Fix:** A change that removes a controller starts only once half of the dispatchers use a version that lists those that stay. The others get it from their peers. So it now waits while most dispatchers are silent, until they return or are removed.
- **Test:** `TestNoControllerIsRemovedUntilHalfOfTheDispatchersKnowThoseThatStay`.
