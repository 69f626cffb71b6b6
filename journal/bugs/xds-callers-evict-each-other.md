# xDS callers past the limit evicted each other for ever

- **Found by:** An independent tester, on real processes.
- **How it showed:** 258 callers opened 30 to 50 connections a second.
- **Cause:** The newest stream displaced the oldest, and a library that has had a response asks again at once.
- **Fix:** A connection's one small session needs no place but the connection. In the room for further ones, a newcomer that would only displace its like is refused before any response, so its library backs off.
- **Cost:** Past the port's 4,096 connections, callers still displace each other.
- **Test:** `TestDiscoveryWithoutATokenIsBounded`.
