# One slow query was hedged from server to server

**Found by** an independent test.

**How it showed.** A query that killed its server after 3 s took down all of 6, and both of 2. One that only took 3 s tied up all 6, and a quarter of the good queries failed.

**Cause.** A silent machine's batches were all hedged if any of them held a query that hadn't been, and a hedge is merged with fresh queries. The rule that spares the last server didn't count silent machines.

**Fix.** A hedge leaves out each query that has been hedged from another machine. A query that runs on a silent machine is kept off the last one that serves, which covers a split query's held parts too.

**A twin** showed in the new test: when the first server died, its hedged batch was retried as well, and killed a third.

**Test.** `TestAQueryThatKillsSlowlyCostsTwoServersAndNeverTheLast`.

**Cost.** In a pool of two real servers, the queries on one that stalls wait for it. So does a query that already runs on two.

## Related faults

- **A query that only overran its deadline was refused as fatal for a minute.** Once it had ended, both of its workers were dropped as silent, though they answered heartbeats, and each loss counted as a crash. A real model's worker that answers is now left to give its own verdict. `TestAQueryThatOnlyOverranItsDeadlineIsServedWhenItIsGivenMore`.
- **A fatal query behind a proxy that says 503 was never suspected,** and three copies took down all of 6. A 503 now counts as a crash if a trial batch fails and the server isn't ready either. `TestAFatalQueryBehindAProxyThatSays503CostsTwoServers`.
- **Suspects stayed with a version that had lost its last machine,** until their deadline. A reading of the code found that. They now start again on another. `TestTheSuspectsOfAVersionsLastServerGoToAnotherVersion`.

## What a second test found in those fixes

| how it showed | cause | fix |
| --- | --- | --- |
| a query of one batch still killed 4 or 5 of 6 | the policy cut it in two, and cut its hedge again | such a query runs on two machines at most until some of it is scored, hedges included. Copies go straight to one machine |
| 17 good queries were lost with it, and then refused | its batch was hedged as one | the queries of a hedge go apart, as far as there is time |
| three died if the hedge's server died first | a suspect waited only for copies on machines that still served | it waits for any |
| a drain lost queries in a pool of two, which the 503 fix had caused | a draining server says just what a dead one's proxy does | a query's first such 503 is only retried |
| a good query that met two drains, or overran its deadline by seconds, was refused for a minute | both counted as crashes | after losses that may be no crashes, it is refused only while both machines are away |

The tests are in `dispatch/slow_fatal_test.go`.

**What failed.** Sending a hedge's queries apart cost servers that stall on each new size 3 points. So their hedges go through the policy, which may cut or merge them, and the query took up to five of six. Sending such a hedge to one machine, in groups as large as can be, still left up to four crashes.

**What worked** is a limit where every batch leaves the policy. A query that fits in one batch goes to no third machine until some of it is scored, unless [its deadline needs more](query-held-to-two-servers.md). Two servers that stall on new sizes keep 93.6% in time, and three 97.4%, against 96.2% and 97.9% for simulated ones. `TestASlowlyFatalQueryCostsTwoServersThatStallOnNewSizes`.

**A third server.** In 4 seeds of 150, a query ran on two machines, and its rest was held. Just before its deadline that was released to a third, though the others had fallen silent under it. It now stays held then. `TestASlowlyFatalQueryNeverCrashesAThirdServer`.

**A 503 in a pool of two.** A fatal query behind a proxy took both servers, since its first 503 passed for a drain's. A drain turns every call away in the same words, so the worker now compares the batch's text with its trial's, and other words mean a crash. An independent test found that a request ID made any two texts differ, so a second trial must repeat the first one's. The cost is that a drain whose words change just then loses a batch in a pool of two.

**Later.** Where the words are the same, the two can't be told apart. So [the comparison went, and every such 503 now counts](fatal-query-reached-the-last-server.md).
