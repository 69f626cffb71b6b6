# A fatal query crashed a supervised server twice for each try

**Found by** an earlier test, which was a known issue. A server that was back at once crashed four times for one query.

**Cause.** A call with no answer on a used connection was sent again, in case the server had closed that as idle.

**Fix.** The socket tells the two apart. A server that had read the request has acknowledged all of it, and closes without a reset. Such a call isn't repeated. If a proxy reads a request just as it closes an idle connection, that now counts as one failure, and the dispatcher tries the query again.

The worker took such a crash for an error, so the query wasn't remembered, and crashed servers again whenever it was sent. A result now says that the server hung up, and a query that has had that in both of its tries is remembered as fatal. A good query whose connection is cut in both is refused for a minute too.

A merged batch was split in four, again and again, which took a crash in each round. Its queries now go alone at once, and its hang-up counts as their first. Where there is no time for that, it is split as before.

**Tests.** `TestAFatalQueryInAMergedBatchCrashesSupervisedServersTwiceAtMost`, `TestAFatalQueryThatIsSentAgainSparesASupervisedServer`, `TestAFatalQueryCrashesASupervisedServerTwiceAtMost`.
