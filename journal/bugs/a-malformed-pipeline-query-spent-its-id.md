# A malformed pipeline query spent its ID

**Who found it.** An independent tester.

**How it showed.** An unlisted input or output got 400, and the corrected query under that ID got 409.

**Cause.** Only the dispatcher checked the query, after the gateway had taken its ID.

**Fix.** The gateway checks it against the pipeline's definition first. What only a stage's signature shows, such as a datatype, still spends the ID.

**Tests.** `TestAQueryThatBreaksAPipelinesDefinitionSpendsNoID`, and for the rest `TestKnownIssueAQueryThatAStageDoesNotTakeSpendsNoID`.
