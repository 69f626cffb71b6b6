# A fatal query crashed a supervised server twice for each try

**Found by** an earlier test, which was a known issue. A server that was back at once crashed four times for one query.

**Cause.** A call with no answer on a used connection was sent again, in case the server had closed that as idle.

**Fix.** The socket tells the two apart. A server that had read the request has acknowledged all of it, and closes without a reset. Such a call isn't repeated. If a proxy reads a request just as it closes an idle connection, that now counts as one failure, and the dispatcher tries the query again.

**Left.** The worker takes such a crash for an error, so the query isn't remembered as fatal, and crashes servers again whenever it is sent.

**Test.** `TestAFatalQueryCrashesASupervisedServerTwiceAtMost`.
