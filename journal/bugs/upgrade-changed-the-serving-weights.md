# The upgrade from 0.5.0 changed which weights serve

- **Found by:** an independent tester, on real processes. It came with [an earlier fix](first-version-ordered-without-a-name.md), and was never released.
- **How it showed:** Version 2 got a catalog, and was rolled back and retired. After the upgrade its weights answered every query.
- **Cause:** The upgrade inferred what the first version loads from the saved catalog's `version`, which every later catalog overwrites.
- **Fix:** That is believed only if no catalog has been given since the founding. Otherwise the machines are started just as before, and the version gets the name that one of them loads.
  A worker counts for that only if its own catalog is all that names its version, since those are the ones that 0.5.0 called version 1.
- **Cost:** Such a cluster's first worker is turned away once.
- **Test:** `TestALaterCatalogDoesNotSayWhatTheFirstVersionLoads`.
- **The first fix had a fault,** which a tester found. If the image's catalog had moved on to a later version, a rollback never ended. The saved name now holds once a machine shows that, so such a rollback waits for one boot to time out.
