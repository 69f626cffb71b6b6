# diff agreed while the old version served, and apply couldn't add a version with no weight

**Found** by comparing a file with a cluster whose leader had rolled the file's version back, and by applying a `versions` entry in the form that `export` prints.

**It showed** as exit code 0 from `diff`, and as "has no version" from `apply`.

**Cause.** The leader's own steps are never a difference, which is right for `apply`, and left `diff` nothing to report. Only a rollout listed a version, and a version with no weight has none.

**Fix.** The report names each version that lacks the shoppers that the file gives it, and `diff` then exits with 5. An apply lists a version with a demand and no weight without a rollout.

**Tests.** `TestAReportNamesTheFilesVersionsThatLackTheirShoppers` and `TestAFileAddsVersionsWithADemandAndNoWeight`.
