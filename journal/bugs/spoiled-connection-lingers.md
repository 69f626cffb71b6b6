# After a short pause, a gRPC channel was refused for a whole deadline

The rules here have since been replaced, and the cases that were open are closed: see [dating-requests.md](../dating-requests.md).

**Found by** an independent test.

**How it showed.** A dispatcher was paused for 0.6 s while queries with deadlines of 60 s were open. Every new query on those channels got `unavailable` for 20 s, until the last old one was answered.

**Cause.** A connection from before a pause takes no more queries, but its client learns that only when it is closed, after its last answer.

**Tried, and undone.** After a second the connection got a GOAWAY that named the highest possible stream, so that nothing already sent would be sent again. That ended the refusals. But an independent test found two worse bugs:

| client | on that GOAWAY |
| --- | --- |
| grpcio | it started the calls that had been waiting for a stream on a new connection. They were 12 s old and looked new, and 200 of 200 repeated IDs got two predictions. On a plain close it fails them |
| httpx | it gave up all of its open queries |

Waiting for the backlog to end first would not be safe, since nothing tells its tail from new requests.

**Still open.** `TestKnownIssueClientsLeaveASpoiledConnectionThoughALongQueryIsOpenOnIt`.
