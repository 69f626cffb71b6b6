# A drain was lost when its worker or dispatcher restarted

**Found by** an independent tester, on real processes.

**How it showed.** The operator drained a shared worker, and restarted it or its dispatcher while its copies were moving. It then served on, with no `undrain`.

**Cause.** The leader ended the drain of any machine that no dispatcher reported just then.

**Fix.** The drain stays saved while its machine is absent, and goes on when that returns. As any drain of an operator's worker does, it ends after an hour's absence.

**Cost.** None.

**Test.** `TestADrainOutlastsARestartOfItsWorker`.
