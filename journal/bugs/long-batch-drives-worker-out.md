# A long batch drove a healthy worker out of the pool

**Found by** an independent test.

**How it showed.** With batches of 4 s, as the profile said, and one model instance, 6 of 8 queries found no machine.

**Cause.** After 3 s with nothing scored, the worker made a trial batch. That waited behind the real one, and had 2 s.

**Fix.** No trial is made for idleness while a batch is within its profile's time or its deadline. The first fix allowed only the former, and a second test showed the same with a query that is slower than its profile. Any other is given that time too, and one that a batch has overtaken decides nothing.

**Test.** `TestABatchThatTakesAsLongAsItsProfileSaysKeepsItsMachineInThePool`, `TestABatchThatIsSlowerButWithinItsDeadlineKeepsItsMachineInThePool`.

**Cost.** A server that hangs leaves the pool only after its batch's deadline, though the dispatcher gives it no work meanwhile.
