# W12: an error with status 200 emptied other callers' answers

**Found by** an independent test: 112 of 380 good queries got `"outputs": []`.

**Cause.** Only outputs that a query had named were checked.

**Fix.** An answer with no outputs has failed, and gives its `error` as the reason. A merged one must have every output that the model gave the probe. The declared list can't serve for that, since MLServer gives only some outputs unless asked.

**Test.** `TestOneQuerysFailureCostsItsNeighboursNothingWhateverTheStatus`.
