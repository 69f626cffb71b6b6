# Q13: curl over TLS had every other query refused

**Found by** an independent test.

**How it showed.** With 3 s between its queries on one HTTP/2 connection, every other got `unavailable`.

**Cause.** libcurl reads only during a call, so an idle ping went unanswered, as in a partition.

**Fix.** The order of frames tells the two apart. Such a client answers the ping and then writes its request, while a held request was written before the ping came. TCP's keep-alive must also have been answered, and the client must not be one that has answered idle pings at once before. At first late answers counted too, and an independent test found that a curl with two gateways gives those.

**Tests.** `TestAClientThatReadsOnlyDuringItsCallsIsServed`.

**Choices.** A GOAWAY on an unanswered ping would suit every such client. But a library then sends a held request again by itself, and it looks new. So a client that writes before it reads is still refused once after 1.9 s of idleness.
