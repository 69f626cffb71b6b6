# diff agreed while the old version served, and apply couldn't add a version with no weight

**Found** by comparing a file with a cluster whose leader had rolled the file's version back, and by applying a `versions` entry in the form that `export` prints.

**It showed** as exit code 0 from `diff`, and as "has no version" from `apply`.

**Cause.** The leader's own steps are never a difference, which is right for `apply`, and left `diff` nothing to report. Only a rollout listed a version, and a version with no weight has none.

**Fix.** `diff` names each version of the file that the leader has rolled back, and exits with 5. At first it did so during a sound rollout too, which would have failed every pipeline that compares just after it applies. An apply lists a version with a demand and no weight without a rollout.

**Tests.** `TestDiffHasAnExitCodeForTheLeadersRollback`, `TestAClusterIsRunFromAFile` and `TestAFileAddsVersionsWithADemandAndNoWeight`.
