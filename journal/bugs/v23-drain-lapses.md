# A drain lapsed after an hour

**Found by.** A reading of the manual against the promises.

**How it showed.** A drained worker of the operator's own took batches again an hour later, though nobody had asked for that.

**Cause.** The hour, which keeps the list of drained names from growing for ever, ran from the drain.

**Fix.** It runs from when a dispatcher last held the worker.

**Tests.** `TestADrainLastsAsLongAsTheWorkerRuns`.
