# New requests waited behind the connections that queued up during a pause

**Found by** an independent test. It was a known issue: see [t13-late-outcomes.md](t13-late-outcomes.md).

**How it showed.** A proxy woke with 3,000 connections in its listen queue. A new request with a deadline of 20 ms had its outcome after 225 to 304 ms, in four runs.

**Cause.** Connections were served in order, and each takes about 80 µs to accept, set up and refuse.

**Fix.** After a pause, a gateway or proxy takes the whole queue as bare descriptors, and serves it newest first, by turns with the connections that come meanwhile. Its table of descriptors is grown at the start. The same request took 16 to 23 ms, in four runs.

**Test.** `TestAProxyThatWakesServesNewConnectionsFirst`. It counts the stale requests that are answered first, since a limit of 40 ms would fail by chance on a busy host.

**Left.** Stale requests on connections that were already open were still read in order, until [a later fix](woken-proxys-open-connections.md).
On one HTTP/2 connection no order but that of arrival is possible.
