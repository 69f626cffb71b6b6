# A loop just past its limit ran away

**Who found it.** Benchmarks of one dispatcher had long lost whole seconds at 75 to 90% of a core. A trace of each turn found the cause.

**How it showed.** Turns grew from 6 to 77 ms within eight turns, clients hung up, and machines were parked.

**Cause.** The host's gate took each turn of under 20 ms for a burst, and admitted it whole. Queries that have waited need more batches, so each turn made the next one longer.

**Fix.** The gate uses its lower limit once turns have grown twice in a row. Those after a stall shrink, so that burst is still served. See [floods](../floods.md#the-lost-seconds-near-a-loops-limit).

**Test.** `TestALoopThatFallsBehindIsRelievedAndOneThatCatchesUpIsNot`.
