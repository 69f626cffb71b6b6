# One caller's query rolled a sound canary back

**Found by** an independent tester, in [the fix for canaries that break a pipeline](a-canary-that-broke-a-pipeline-or-top-k-was-promoted.md).

**How it showed.** A canary with `per_row=*` added an input of the pipeline's `per_query`. One query sent two rows of it, and the canary was rolled back after 84 good answers.

**Cause.** One misfit fails a canary, since misfits follow from declarations. But this one followed from a caller's shape.

**Fix.** It no longer counts as a misfit. The query still goes to another version, and counts towards the share that was left to others.

**Test.** `TestAVersionThatIsPassedOverForOneCallersShapesIsNoMisfit`.
