# A file's new model took back a raised price

- **Found by:** an independent tester, on real processes and a mock of EC2.
- **How it showed:** `larkspur price` raised a type that only one model's catalog had. A later file added a second model with that catalog, or added the type to the cluster's. The apply reported the raised price as kept, but every model got the old one, and EC2 billed $1.80 on a budget of $1.
- **Cause:** The merge went by path, and took a new model or type whole. A cluster has one price for each offer, so the file's stale price spread to all its versions.
- **Fix:** Each offer's price gets one verdict, from the last file, the cluster and the new file, wherever they list it. Every catalog of the result has that price. An apply whose edits move a price anywhere else is refused.
- **Cost:** A file that lists an offer in a new place, at a price that neither the last file nor the cluster has, is refused if a command has priced that offer.
- **Tests:** `TestAFileThatListsAnOfferOnceMoreKeepsItsPrice`, `TestAFileThatGivesAnOfferAThirdPriceElsewhereIsRefused`, `TestAFileKeepsThePriceOfAnOfferThatOnlyAFormerVersionHas`.
