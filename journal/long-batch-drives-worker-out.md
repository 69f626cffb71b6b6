# A long batch drove a healthy worker out of the pool

**Found by** an independent test.

**How it showed.** With batches of 4 s, as the profile said, and one model instance, 6 of 8 queries found no machine.

**Cause.** After 3 s with nothing scored, the worker made a trial batch. That waited behind the real one, and had 2 s.

**Fix.** No trial is made for idleness while a batch is within its profile's time. Any other is given that time too, and one that a batch has overtaken decides nothing.

**Test.** `TestABatchThatTakesAsLongAsItsProfileSaysKeepsItsMachineInThePool`.

**Cost.** A server that hangs is noticed only after its batch was due.
