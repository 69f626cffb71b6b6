# An operator's word was held up, and ended a later wait

**Found by** an independent tester, on real processes. A relay held up a `forget` or a `release_ids` that was true when it was sent. Then a proxy was paused with an answer, the
registrars lost their folders or their last writes, and they rightly waited. The word arrived and ended that wait, and the ID got two predictions.

**Cause.** The word said nothing of whom it was about. The leader applied it to whatever waited as it arrived.

**Fix.** `GET /v1/members` shows the subjects of a word that is given at that moment, and the word must carry them (`members/word.go`).

- `forget` is refused if the cluster now waits for a process that it doesn't name. A name has the registrar's run, its identity and the lineup, so no later process has it.
- `release_ids` covers the gateways and proxies that had been silent for 5 s at that moment, which is on the leader's own clock. A registrar that has started since releases none.
- Either is refused by any other leader, and needs a base or a ticket too.
- The commands ask first. They date the word from their own start, in case that question is held up.

A base or a ticket alone was the first idea, and is not enough: a wait begins without any change by an operator, so nothing would conflict with it.
Listing each silent proxy in the lineup was the second, but there may be thousands.

A second tester held the word up with a partition. A registrar that was cut off had heard no proxy, so it released them all, up to the word's arrival. The others copied that as proof, and an ID was answered twice.
A release now settles nothing from after it was given, and little more than the grants that the registrar knows of: `TestAWordThatReachesACutOffRegistrarLateReleasesNothingAtTheOthers`.

**Cost.** A program that posts a word needs one more request. The moment of a `release_ids` reached the registrars as the leader's wall clock at first. [It is now each one's own uptime](../a-folders-clock.md#other-uses-of-the-wall-clock).

**Tests.** `TestAForgetThatWasHeldUpEndsNoLaterWait`, `TestAForgetWhoseQuestionWasHeldUpIsNotAboutLaterRegistrars`, `TestAReleaseThatWasHeldUpReleasesNoGatewayThatFellSilentLater`
and `TestAWordMustSayWhenItWasGivenAndOfWhom`.
