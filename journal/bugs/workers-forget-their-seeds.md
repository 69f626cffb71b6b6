# A worker forgot the address that it was given

**Found by** an independent test. Workers had a stable name in `--dispatchers`, and the only dispatcher came back at a new address behind that name. They stayed out for good.

**Cause.** The first membership that a worker heard replaced its command line's addresses.

**Fix.** It keeps them as seeds, and asks them at the end of each round while it has no dispatcher. A seed that leads to a dispatcher takes the place of a dial to that one's old address which is still hanging.

**Test.** `TestAWorkerFindsItsDispatcherAgainByTheNameThatItWasGiven`.
