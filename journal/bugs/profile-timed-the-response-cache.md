# `profile` timed a server's response cache

- **Found by:** a test against a mock of Triton with its response cache on.
- **How it showed:** A batch of 50 ms was profiled at 3 ms, and `plan` rented one machine where six were needed.
- **Cause:** `profile` sent slices of one fixed query, again and again. A shared worker timed each version by the quickest of three equal calls.
- **Fix:** Both take their batches from `codec.Fresh`, which changes every float and redraws the rows for each call. If a model has no float, `profile` looks for a cache, and then starts the curve at 24 products.
- **Tests:** `TestTimedBatchesAreNewAndHoldNoInventedIndex`, `TestAVersionIsTimedWithRequestsThatNoCacheHolds`, `TestBatchesThatACacheCouldAnswerAreNotTimed`.
- **What failed, or was guessed wrong:** More random IDs looked like the easy fix. The old ones went up to 2^20, which is already past many embedding tables, so they were removed. A cache of single rows still answers a model that takes only IDs, unless `--ids` gives it many.
