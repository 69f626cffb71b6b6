# Q1: a graceful stop dropped queries that it had accepted

**Found by** independent tests.

**How it showed.** Queries with long deadlines were lost 3 s after SIGTERM. A stop went on taking queries for 20 s, and then met its time limit. A slow reader lost the end of its answers.

**Cause.** The stop waited for the workload's deadline and not the queries'. The cell's handover began only after the gateway's last answer. An answer counted as sent once this host's kernel had it.

**Fix.** The handover begins as soon as the gateway has passed on its last query. The dispatcher waits for queries that are still being uploaded, which a later independent test found missing, for each open query's own deadline, and for its replies to be acknowledged. A stock connection reads on until the client's host has everything, and on HTTP/2 until the client closes it, for up to 10 s. The default `--stop-timeout` covers two of the longest deadlines.

That test also found that HAProxy cut a stopping gateway's streams once its probes were refused, and that a stream's further queries heard nothing until its last answer. Probes are now answered to the end, and each such query is refused at once.

**Tests.** `TestAStoppingGatewayAnswersProbesAndRefusesAStreamsFurtherQueries`, `TestAStopAnswersAQueryWithALongerDeadlineThanTheWorkloads`, `TestAStopWaitsForAQueryThatIsStillArriving`, `TestAStopWaitsForASlowReader`.

**Cost.** A stop can take over two minutes, and an idle HTTP/2 client that reads only during its calls adds up to 10 s.
