# No alert named a worker whose model server had died

**Found by** an independent tester, who killed one server, froze another, and froze a third's worker.

**Cause.** Such a worker is `gone`, which the alert left out, since one that the operator has stopped is `gone` too.

**Fix.** A worker says whether it leaves through a fault. One that does, or that goes without a word, is *lost*. `worker_lost` has those of the operator's own, and raises `LarkspurWorkerUnwell`.

**Tests.** `TestAWorkerWhoseServerFailsIsReportedAsLost`, `TestTroublesAreNamed`, and `deploy/alerts_test.yml`.
