# A step of the clock cost registrars their IDs or their identities

**Found by** an independent tester, on real processes. After a restart two hours ahead, 50 of 50 IDs were answered again. After one 10 s ahead, no ID was served until `members forget`.

**Cause.** A folder's age was the wall clock less its stamps.

**Fix.** [A folder has its own clock](../a-folders-clock.md). Looking for the same mistake found it in the settling of grants, and in `release-ids`.

**Tests.** `TestNoStepOfTheClocksCostsRegistrarsTheirIDs`, `TestRegistrarsThatRestartWithTheirClocksAheadKeepTheirIdentities`, `TestAClockThatIsSetBackHidesNoOldFolder`, `TestAClockThatIsSetBackFreesNoIDOfAPausedGateway` and `TestAWordThatComesLateReleasesNothingOfAGatewayThatWasHeardAfterIt`.
