# Q4: good queries failed with a neighbour that drew a 429 or a 502

**Found by** independent tests, with gRPC's limit on a message, a proxy in front of the server, and a merged answer of over 64 MB.

**Cause.** Only a 4xx or a 500 split a batch.

**Fix.** Any failed batch is split if a trial batch succeeds. A query that then fails alone with such a status isn't `invalid`, since the server may only be busy. It gets one more try, and the server's reason. It counts against the machine only if another scores it.

**Test.** `TestOneQuerysFailureCostsItsNeighboursNothingWhateverTheStatus`.
