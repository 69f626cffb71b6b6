# Queries were retried on the server that had just failed them

**Found by** an independent test.

**How it showed.** While one of four servers drained with status 503, 7% of split queries ended as "the model failed on it", 40 ms into a deadline of 500 ms.

**Cause.** A query had one retry, however many of its parts were on that server. And the policy gave the retry to the first free machine, which was the one that failed at once.

**Fix.** A real server's failed batch goes straight to another machine, and all failures on one machine count as one. A worker whose server has changed version says that it is lost, which uses up no retry.

**Test.** `TestNoQueryFailsWhileOneOfSeveralServersFailsEveryBatch`.
