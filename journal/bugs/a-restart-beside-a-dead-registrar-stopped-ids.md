# With one registrar dead, another's restart stopped IDs for half a minute

**Found by** `tools/registrar-soak`, at 300,000 IDs a second with full memory: 28 and 31 s in two runs.

**Cause.** A registrar vouched for nothing until it had read all 10 GB of its folder.

**Fix.** [It votes from summaries meanwhile](../voting-before-the-folder-is-read.md), after the 6 to 8 s of any restart. A folder without summaries is still read first.

**Tests.** `TestWithOneDeadARestartServesBeforeItsFolderIsRead` fails without it. `TestNoKeyWinsTwiceThoughRegistrarsCrashWhileTheyRestOnSummaries`, `TestSummariesAreNoProofAgainstAGatewayThatTheFilesWouldDoubt` and `TestASummaryPassesOnlyForTheFilesThatItWasMadeFrom` guard it.
