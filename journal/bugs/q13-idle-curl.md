# Q13: curl over TLS had every other query refused

The rules here have since been replaced, and the cases that were open are closed: see [dating-requests.md](../dating-requests.md).

**Found by** an independent test.

**How it showed.** With 3 s between its queries on one HTTP/2 connection, every other got `unavailable`.

**Cause.** libcurl reads only during a call, so an idle ping went unanswered, as in a partition.

**Fix.** The order of frames tells the two apart. Such a client answers the ping and then writes its request, while a held request was written before the ping came. TCP's keep-alive must also have been answered, and the client must not be one that has answered idle pings at once before. At first late answers counted too, and an independent test found that a curl with two gateways gives those.

**Tests.** `TestAClientThatReadsOnlyDuringItsCallsIsServed`.

**Choices.** A GOAWAY on an unanswered ping would suit every such client. But a library then sends a held request again by itself, and it looks new.

## Clients that write before they read

**How it showed.** httpx by HTTP/2 got `unavailable` after 3 s of idleness, and so did its next queries, until the connection was closed under one. 7 of 13 failed.

**Cause.** Its request comes ahead of its answer to the ping, exactly as one that a proxy has held up does. By then nothing can tell them apart.

**Fix.** The gateway asks while the path is known to work. A ping goes ahead of the REST answer that leaves a connection idle, and each answer to one brings another. A client that reads while idle answers three in as many round trips, and is judged as before.
One that answers the first and then stops is judged by TCP alone, as by HTTP/1.1, and isn't closed for an unanswered ping. So is one that has yet to read anything.

**Tests.** `TestARESTClientThatWritesBeforeItReadsIsServedAfterEachIdleTime`, `TestAClientThatWritesBeforeItReadsIsServedAfterIdling`, `TestARESTClientThatReadsWhileIdleIsNotExcusedAPartition`. httpx itself then had 13 of 13.

A second test found it still refused once a call had taken over half a second: pings that it answered during the call counted as idle ones. `TestAnsweringPingsDuringASlowCallShowsNothingOfAnIdleClient`.

**Cost.** Such a client's request, if a proxy holds it up, counts as sent when it reaches the host. A REST client by HTTP/2 gets one more ping with each answer, until it has shown that it reads.
