# W13: one answer mixed two sets of weights, or two outputs

**Found by** independent tests: 37 of 40 answers behind servers that name no version, and 22 of 30 while workers differed in `--scores-output`.

**Cause.** Machines share a query if their signatures are equal, and a signature had neither the weights nor the tensors' roles.

**Fix.** It has the roles. Where the server names no version it has a hash of the answer to a fixed request, which the worker checks after every batch that holds part of a query. Checking after all of them made the search for a rejected query twice as slow, and late on a busy host. If that answer is random or constant, queries go whole.
The trial's features are all 0, which many weights score alike, so the request has the probe's varied values.

A server that comes back from an outage with another answer stays out, since its answers would carry the old version's name. One whose answer changes while it runs may only be reading a feature store. Keeping that out would stop a whole pool at once, for good, so it stays, and if that recurs its queries keep to one machine.

**Tests.** `TestServersThatNameNoVersionShareAQueryOnlyIfTheirWeightsAreEqual`, `TestWeightsThatChangeUnderARunningServerAreNeverMixed`, `TestAServerThatComesBackWithOtherWeightsAndNoVersionStaysOut`, `TestWorkersThatTakeOtherOutputsForTheScoresDifferInSignature`.

**A mistake.** A server that answered 503 for under half a second came back with new weights unnoticed. Such a server now leaves at its first failed trial.

**A second test broke the first fix in four ways.** An exact hash made each server with noise in its last bits a version of its own, so it now takes 12 bits of a few values. Made-up IDs showed nothing of retrained embeddings, and no request can cover a whole table. So equal answers are no permission: where nobody names a version, a query keeps to one machine, and the hash is only a veto on `--model-version`.
Dropping the whole declaration made queries over `max_batch_size` invalid, so one worker may still cut them. And a pool without `per_row` stayed empty after its servers loaded fresher data, so nothing is checked there. Their tests are in `unnamed_test.go`.

**Cost.** One more call of 16 rows for each such batch, under `per_row` and `--model-version`. With no name at all, nothing is merged.

**Left.** Weights that are reloaded in place keep the old version's name, and the veto can't disprove every false `--model-version`.
