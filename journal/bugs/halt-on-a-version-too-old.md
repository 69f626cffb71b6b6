# After an upgrade, a dispatcher that had been away halted the controllers

**Found by.** An independent test.

**How it showed.** Nothing was lost, and only a restore ended the halt.

**Cause.** The earlier release had skipped numbers and forgotten that, and a version from before was taken for a lost one.

**Fix.** Such a version neither passes nor halts: its dispatcher is turned away until it restarts, and the log asks the operator to check.

**Tests.** `TestAVersionFromBeforeAnEarlierReleasesHistoryHaltsNothing`.

**What else was tried, and what is left.** Admitting it would pass what can't be compared.
