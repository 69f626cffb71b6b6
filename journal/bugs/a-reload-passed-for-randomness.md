# A reload before a request's first repeat passed for randomness

**Found by** a reading of [an earlier fix](two-sets-of-weights-under-one-name.md), and then shown on real processes. A server that named no version reloaded its real IDs' embeddings after ten queries. The deadline left no time for a check after a batch. All 250 answers of the next 25 s kept the old name. Now 54 do, until the first routine check.

**Cause.** The worker dropped any output that differed at a request's first repeat. Its next example then had the new weights' answer.

**Fix.** If the new value comes five times, the name is in doubt, and answers say `(unknown)`. One request can't tell that from a model whose first answer was random. So the name comes back once that output shows itself to be random: it differs again without staying so, or a later request's first answer differs too, as behind a cache.

| option | why not |
| --- | --- |
| take the name for good | A model that explores in one call of twenty would lose it within minutes |
| wait for a second example that has changed | The worker may have only one from before the reload |

**Cost.** A model that is random now and then can answer as `(unknown)` once in a worker's life for each output, until its next random answer to a repeated request. The rarer those are, the longer that is. Such a check takes four more calls.

**Test.** `TestAReloadBeforeTheFirstRepeatIsNotTakenForRandomness`.

**Left.** In an output that has shown itself to be random, only a request that has come twice alike shows a reload. A request that awaits its first repeat still gives way to one that takes under half as long, which may be from after the reload.
