# A machine that was slow to fail was never ejected

**Found by** an independent test.

**How it showed.** One of two servers lost its embedding store, and said 500 after 100 ms for all that wasn't cached. With a deadline of 250 ms, 11 to 15% of good queries were lost for as long as that lasted, and the machine stayed in the rating.

**Cause.** A failure counts against a machine only once another has scored that query, and these verdicts came after the query had ended. Ejection alone would not have been enough: the trial batch was cached, so its first probe would have let it back.

**Fix** (`dispatch/overrule.go`). A peer gets a copy of a query whose verdict came too late. That happens for a twentieth of a machine's verdicts at most, by their time, until it has been overruled. A machine that is ejected for being overruled is probed with copies of queries that others have just scored. The same run then lost 5 queries in its first seconds, and none after.

**What that broke.** An independent test found that the copy took a slowly fatal query, whose call had only been given up, to a third server. A twin: in a pool of two it took it to the last. A hedged query now gets no copy, since its hedge gives the answer. One that wasn't rejected gets one only if it has run on one server and another would be left. `TestTheCheckOfALateVerdictTakesAQueryToNoThirdServerNorTheLast`. So in a pool of two, a machine whose late failures are timeouts or 504s stays in: `TestKnownIssueOneOfTwoMachinesWhoseCallsTimeOutIsEjected`.

**Not chosen.** Probing with the query that it had failed. One that is too large for one type of machine would keep a sound machine out.

**Tests.** `TestAMachineThatIsSlowToRejectGoodQueriesIsEjected`, `TestASickMachineStaysOutUntilItIsCured`, `TestQueriesThatEveryMachineIsSlowToRejectEjectNone`.

**Cost.** One more call for some late rejections. In an idle cell, such a machine comes back 5 s later.

**Left.** One good probe lets a machine back, so one that fails only some queries returns now and then, until it has failed four more.
