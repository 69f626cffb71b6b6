# A good query was called invalid for what ran beside it

**Found by** an independent test.

**How it showed.** On a server with two slots, a query that the model scores when it is sent alone got `invalid`. Once the other slot's batch had taken the device's memory. Once the other query killed a server that a supervisor restarted at once, and the two were repeated in step. And behind a server with dynamic batching, one bad row failed every call that was gathered with it.

**Cause.** "Alone" meant alone in its batch. A trial batch is small and harmless, so it passed.

**Fix.** The repeats that convict a query hold all of the server's slots (`oipbackend/slots.go`), and on such a server its first failure is no evidence. A trial batch that fails there is tried again alone too, or the good query would become a suspect, and the machine would leave. If the other batches don't end by its deadline, it is refused.

**A twin.** The worker's own trial batches and checks of the weights ran beyond the slots, which a server with a limit on calls refuses. The independent test saw one rejected query take such a server out of the pool. They now wait for one.

**Tests.** `TestAQueryThatFailsOnlyBesideAnotherIsNotInvalid`, `TestATrialBatchThatFailsOnlyBesideAnotherKeepsItsMachineInThePool`, `TestAServerGetsNoMoreBatchesAtOnceThanItHasSlots`.

**A wrong guess.** The first design ran the repeats alone only if a neighbour had failed too. A neighbour that takes the memory succeeds.

**Cost.** With several slots, each rejected query idles the others while the running batches end, and for two or three calls. Its sender is billed for all of the slots.

**Left.** A server that is back before the trial batch looks like one that closes a connection on an exception. So a fatal query crashes it at each repeat, up to about 14 times. Fewer repeats would call more good queries invalid on a server that fails at random. An idle second connection would show the process's death, but it hangs a server that serves one connection at a time, and sees nothing of a prefork one. That was reasoned, not built. `TestKnownIssueAFatalQueryCrashesASupervisedServerTwiceAtMost`.
