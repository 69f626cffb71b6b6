# A dispatcher panicked after `drain` and `undrain`

**Found by** a reading of the code, and shown on real processes by an independent tester.

**How it showed.** Both workers of one of two real models were drained and undrained while a part of a split query ran long. When that batch was hedged, the dispatcher died with `index out of range [0] with length 0`.

**Cause.** A cell forgot a version once it had no machine and no waiting part, and inferred that nothing referred to it. Queries in open batches did. The machines came back to a new version, so the hedge checked one list of machines and indexed another.

**Fix.** A version counts the queries that it has taken, and is listed until it has neither a machine nor a query. The code that listed a forgotten version again is gone. It costs an increment and a decrement for each query.

**Test.** `TestAVersionOutlastsTheDrainOfAllItsMachines`.
