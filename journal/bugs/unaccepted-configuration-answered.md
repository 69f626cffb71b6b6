# A configuration that nobody had accepted answered callers

- **Found by:** independent testers, on real processes.
- **How it showed:** 50 of 150 queries got its scores with status 200. Workers with other flags, an empty `reshape` or `dynamic_batching` even kept the version's name.
- **Cause:** Such a machine served as `(unknown)` by design, and the digest covered none of those three.
- **Fix:** It [gets no queries](../only-vouched-machines-answer.md), and the digest covers them.
- **Tests:** `TestAConfigurationThatNobodyAcceptedAnswersNoCaller`, `TestWorkersThatReadAModelDifferentlyHaveOtherDigests`, `TestAMessageThatIsSetAndEmptyChangesTheDigest`, `TestDynamicBatchingChangesTheDigestOnlyOfAModelWhoseQueriesGoWhole`, `TestAPartThatTheSavedDigestsLeaveOpenIsSettledByItsFirstReport`.
