# Good queries were called invalid

**Found by** an independent tester, on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After `max_batch_size` fell from 512 to 64 in a running server, every query of 100 rows was `invalid` | The worker read the limit only when it joined | The check after each call compares the limit too. The worker describes the model again, and a batch that was cut to the old limit is sent again | `TestAWorkerTakesALowerLimitOnBatchesAndBlamesNoQuery` |
| In a cluster with no rollout, 50 of 140 queries were `invalid` while the only version that took them was paused | They were checked against the versions that still served | Gateways and clients remember the last 8 versions that left. A query that one of those takes is refused | `TestAQueryIsNotInvalidWhileTheOnlyVersionThatTakesItIsAway` |
| Inputs of exactly 16 MiB, and outputs of exactly 32 MiB | The limits counted our own framing | Framing has an allowance of its own | `TestTheLimitOnInputsLeavesOutTheirFraming` |
| A raw binary request got "the body isn't JSON" | Its empty header was parsed | It is still `invalid`, and the error and the manual say that such requests aren't supported | `TestARawBinaryRequestIsRefusedByName` |

**Cost.** Lowering the limit takes each worker out of the pool for as long as its probe and trials take. A caller that still sends a departed version's tensors gets a refusal, and not `invalid`, until its gateway restarts or the first rollout. By REST and gRPC the text gives both causes.
