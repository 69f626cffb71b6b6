# A good query was called invalid for what ran beside it

**Found by** an independent test.

**How it showed.** On a server with two slots, a query that the model scores when it is sent alone got `invalid`. Once the other slot's batch had taken the device's memory. Once the other query killed a server that a supervisor restarted at once, and the two were repeated in step. And behind a server with dynamic batching, one bad row failed every call that was gathered with it.

**Cause.** "Alone" meant alone in its batch. A trial batch is small and harmless, so it passed.

**Fix.** The repeats that convict a query hold all of the server's slots (`oipbackend/slots.go`), and a first failure that they don't repeat isn't held against the server. A trial batch that fails there is tried again alone too, or the good query would become a suspect, and the machine would leave. If the other batches don't end by its deadline, it is refused.

**A twin.** The worker's own trial batches and checks of the weights ran beyond the slots, which a server with a limit on calls refuses. The independent test saw one rejected query take such a server out of the pool. They now wait for one.

**Tests.** `TestAQueryThatFailsOnlyBesideAnotherIsNotInvalid`, `TestATrialBatchThatFailsOnlyBesideAnotherKeepsItsMachineInThePool`, `TestAServerGetsNoMoreBatchesAtOnceThanItHasSlots`.

**A wrong guess.** The first design ran the repeats alone only if a neighbour had failed too. A neighbour that takes the memory succeeds.

**Cost.** With several slots, each rejected query idles the others while the running batches end, and for one or two calls. Its sender is billed for all of the slots.

**What the first build broke.** Two servers of 8 slots had 200 queries a second, of 40 ms each and due in 300. With one in 20 rejected after 40 ms, a tenth of the good ones were lost. With one in 100 rejected at once, up to 4% were. Batches that waited for a verdict were timed as slow ones, and both servers made the full proof. Now the wait counts as queueing, and the second server gets one call. No good query was lost in 14 runs, though in the first case 13 of 100 bad ones ran out of time before their `invalid`.

**Left.** A server that is back before the trial batch looks like one that closes a connection on an exception. So a fatal query crashes it at each repeat, up to about 14 times. Fewer repeats would call more good queries invalid on a server that fails at random. An idle second connection would show the process's death, but it hangs a server that serves one connection at a time, and sees nothing of a prefork one. That was reasoned, not built. `TestKnownIssueAFatalQueryCrashesASupervisedServerTwiceAtMost`.

**A second independent test** found that one bad query stopped every slot until a long batch had ended, and a third of the short queries were lost. A batch now waits for the server to empty for a third of its time, and then calls that off. The bad query gets one more try, and may end as deadline-exceeded, with the model's reason. `TestABadQueryDoesNotKeepOthersWaitingBehindALongOne`. With mixed sizes on one server, a later test saw that for a third of the bad queries. `TestKnownIssueABadQueryIsInvalidThoughItsServerIsSlowToEmpty`.

The same test saw two bad queries a second take a pool's rating to 0, on a build that still timed the wait as service. `TestABatchsWaitBehindAVerdictIsNoPartOfItsTime`.
