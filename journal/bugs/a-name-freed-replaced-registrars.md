# A dispatcher's name, or a race, let replaced registrars serve beside the old ones

**Found by** an independent tester, on real processes: 100 of 100 IDs got two responses.

**Cause.** Replacements waited for the old registrars' dispatchers by name, so a new dispatcher with the same name freed them. And a blank registrar that had yet to hear of a predecessor took an identity from any majority, as at a founding, so two blank ones gave each other theirs.

**Fix.** Both inferences are gone. A new identity needs [one of four proofs](../registrar-identities.md). None of 100 IDs now gets two responses, in any of the three ways.

**Tests.** `TestAReplacedMajorityNeverServesBesideTheOldOne`, `TestTwoBlankRegistrarsThatMeetFirstTakeNoIdentity`, `TestReplacedRegistrarsWaitForTheOperatorsWordAndTheLeaderSaysSo` and `TestNoIDIsWonTwiceUnderReplacementsPartitionsAndRestores`.
