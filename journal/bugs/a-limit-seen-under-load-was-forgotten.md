# A model with a history was rated at 2.5 times its limit, and the cluster forgot what load had shown

- **Found by:** An independent tester, with a real sequence model.
- **How it showed:** It was rated for 1,021 queries a second, and held about 400. Under load the rating fell to about 300, and it was back at 1,063 within seconds of the load falling.
- **Cause:** Curves knew only products, and the model spends 1.9 ms on each query. A light load's batches hold one query and matched the curve, so the one speed that was learned went back to 1.
- **The same kind:** Any catalog that is more hopeful about large batches than small ones. One that listed a bent curve as straight was rated at 1.27 of its capacity after load.
- **Fix:** A type has a [`query_time`](../a-cost-for-each-query.md). If the catalog lacks it, or has any other shape wrong, the cluster [learns and saves the real times](../learning-a-machines-curve.md).
- **What is left:** Until a load brings batches of several queries, the catalog is believed.
- **Test:** `TestAPoolWithATimeForEachQueryHoldsItsRating`, `TestAWrongCatalogIsRatedAsARightOneUnderLoadAndAfterIt` and `TestAWrongProfileIsCorrectedAndStaysSoUnderALightLoad`. For what is left, `TestKnownIssueATimeForEachQueryIsFoundUnderALightLoad`.
