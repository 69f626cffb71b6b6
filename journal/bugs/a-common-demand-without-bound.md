# A file that passed the common demand to other models could ask for 10^16 queries a second

- **Found by:** random files and commands, once the files had pipelines.
- **How it showed:** One apply gave every model that shared the demand a rate of its own, and gave a share to another. That model's demand became about 10^16, so it rented all that the budget allowed, and the cluster's export could not be read.
- **Cause:** Each model that leaves takes its share of the common demand with it, which left a rounding error of 10^-14 and not 0. The new shares were then scaled by the new demand over that.
- **Fix:** The step that writes shares as parts of a demand of 1 also sets that demand to 1.
- **Test:** `TestAFileThatPassesTheCommonDemandToOtherModelsKeepsItsSize`.
