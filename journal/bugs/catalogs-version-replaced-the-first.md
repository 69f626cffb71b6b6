# Another `catalog.version` kept the first version's Pods from joining

- **Found by:** an independent tester, with `helm template`, where the chart can't refuse that change.
- **How it showed:** After a rollout and its rollback, `catalog.version` went from 7 to 9. Each new Pod for version 7 ran 9, and was turned away.
- **Cause:** The first version was rented by name only while the catalog described it.
- **Fix:** It stays so when the catalog moves on.
- **Test:** `TestTheFirstVersionIsRentedByNameOnceTheCatalogDescribesAnother`.
