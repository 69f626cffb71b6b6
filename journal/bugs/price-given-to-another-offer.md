# A file gave one offer's price to another

- **Found by:** an independent tester, on real processes and a mock of EC2.
- **How it showed:** `larkspur price` lowered a spot cap, and a later file moved the type to on-demand at its true, unchanged price. The cluster kept the cap as the price, and EC2 billed $1.38 on a budget of $1. New instance types did the same.
- **Cause:** The merge took `usd_per_hour`, `preemptible` and `instance_types` as three fields, so it could make an offer that nobody had given.
- **Fix:** The three get one verdict, in every catalog of a file. The result is the cluster's offer or the file's.
- **Cost:** A file that changes one of them is refused if a command has changed another, until it agrees or passes `--overwrite`.
- **Test:** `TestAMergeNeverGivesAPriceToAnotherOffer`, over every triple of 12 offers.

**The fix refused too much.** An independent tester raised a price in a model's catalog that names no instance types. The cluster had filled those in, and the merge took that for a command's change. Such a raise is now judged by the price alone, since a higher price keeps the budget on any offer. The test is `TestAFileRaisesThePriceOfATypeWhoseInstanceTypesItLeavesOut`. A lower price is still refused, because a command may have chosen dearer instance types: `TestKnownIssueAFileLowersThePriceOfATypeWhoseInstanceTypesItLeavesOut`.
