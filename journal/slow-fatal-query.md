# One slow query was hedged from server to server

**Found by** an independent test.

**How it showed.** A query that killed its server after 3 s took down all of 6, and both of 2. One that only took 3 s tied up all 6, and a quarter of the good queries failed.

**Cause.** A silent machine's batches were all hedged if any of them held a query that hadn't been, and a hedge is merged with fresh queries. The rule that spares the last server didn't count silent machines.

**Fix.** A hedge leaves out each query that has been hedged from another machine. A query that runs on a silent machine is kept off the last one that serves, which covers a split query's held parts too.

**A twin** showed in the new test: when the first server died, its hedged batch was retried as well, and killed a third.

**Test.** `TestAQueryThatKillsSlowlyCostsTwoServersAndNeverTheLast`.

**Cost.** In a pool of two real servers, the queries on one that stalls wait for it. So do those that were hedged together with a slow query.

## Related faults

- **A query that only overran its deadline was refused as fatal for a minute.** Once it had ended, both of its workers were dropped as silent, though they answered heartbeats, and each loss counted as a crash. A real model's worker that answers is now left to give its own verdict. `TestAQueryThatOnlyOverranItsDeadlineIsServedWhenItIsGivenMore`.
- **A fatal query behind a proxy that says 503 was never suspected,** and three copies took down all of 6. A 503 now counts as a crash if a trial batch fails and the server isn't ready either. A server that drains looks the same, so in a pool of two that costs the batch that it turns away. `TestAFatalQueryBehindAProxyThatSays503CostsTwoServers`.
- **Suspects stayed with a version that had lost its last machine,** until their deadline. A reading of the code found that. They now start again on another. `TestTheSuspectsOfAVersionsLastServerGoToAnotherVersion`.
