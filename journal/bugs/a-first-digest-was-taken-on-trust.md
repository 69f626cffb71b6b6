# A first digest was taken on trust, and an edit that was put back went unseen

- **Found by:** independent testers, and a review of the journal.
- **How it showed:** After a restore, 8 of 40 retired versions came back with other scores. A new version ran under the old `start` command. 48 of 800 answers had the scores of an edit that was undone within their batch.
- **Cause:** A version with no saved digest counted as new, whatever had been lost or edited. The configuration was only compared after each batch.
- **Fix:** Such a digest [needs the operator's word](../only-vouched-machines-answer.md#the-other-rows), and Triton's statistics show a reload.
- **Tests:** `TestNoRetiredVersionTakesAnotherConfigurationAfterARestore`, `TestAfterARestoreThatHeardNobodyOnlyAKnownDigestBecomesAVersionsFirst`, `TestANewVersionIsNotFirstLoadedWithAStartCommandThatTheCatalogHasReplaced`, `TestNoBatchCountsThatWasScoredUnderAnEditThatWasPutBack`.
