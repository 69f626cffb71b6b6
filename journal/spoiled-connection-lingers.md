# After a short pause, a gRPC channel was refused for a whole deadline

**Found by** an independent test.

**How it showed.** A dispatcher was paused for 0.6 s while queries with deadlines of 60 s were open. Every new query on those channels got `unavailable` for 20 s, until the last old one was answered.

**Cause.** A connection from before a pause takes no more queries, but its client learned that only when it was closed, after its last answer.

**Fix.** After a second it gets a GOAWAY that names the highest possible stream. The client then opens another connection, and sends nothing again by itself. A GOAWAY with the true last stream would have it resend held requests, which would look new.

**What failed.** At first REST clients got it too, if they sent more. An independent test found that httpx then lost all of its open queries, which is worse than refusals. Only gRPC clients get it now.

**Test.** `TestAGRPCClientLeavesASpoiledConnectionThoughALongQueryIsOpenOnIt`.

**Left.** REST by HTTP/2: `TestKnownIssueARESTClientLeavesASpoiledConnectionThoughALongQueryIsOpenOnIt`. Further queries on a gRPC stream that was open then are refused until the caller opens another, or its old queries end.
