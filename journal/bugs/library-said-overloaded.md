# The Go client said `overloaded` itself

**Found by** an independent test.

**How it showed.** While no machine ran a model, a query with that model's own tensors ended in the client: as `overloaded`, or with an ID, as `unavailable`. Promise 1 lets the client end a query only for a fault.

**Cause.** The client packs tensors by the signature that a machine has announced, so it had nothing to send.

**Fix.** It sends the query without its rows, marked as unpacked. The dispatcher wins the ID and refuses it, as it would a ranking query. Its size is unknown, so it counts in no summary.

**Test.** `TestADispatcherRefusesTensorsForAModelThatNoMachineRuns`.

**Left.** A dispatcher of `c2b517d` can't be sent one, so the client still ends the query, as `unavailable` or `deadline exceeded`.
