# One worker with other settings stopped a whole pipeline

**Found by** an independent tester, just after [pipelines began to declare their rows](../what-a-pipeline-declares.md).

**How it showed.** Two workers of one stage's version gave equal scores. One had `per_query`, as in a rolling restart that turns merging on, or its server listed the inputs in another order. Every query got `model error`, or the fallback's scores.

**Cause.** The pipeline compared the machines' declarations, and not what would follow from them.

**Fix.** It makes the call for each distinct declaration, and refuses only if those calls differ.

**Test.** `TestMachinesOfAVersionMayDeclareDifferentlyIfTheyWouldGetTheSameCall` in `internal/serve/pipeline`.
