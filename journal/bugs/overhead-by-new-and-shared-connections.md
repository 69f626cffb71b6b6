# Overhead escaped on new connections, and fell on others behind a balancer

- **Found by:** An independent tester, on real processes.
- **How it showed:** Beside a tenant's misspelt queries of 120 KB, another had 2% in time if each came on a new connection, and 39% behind HAProxy. In one run each, it now had 100% and 98.9%.
- **Cause:** The bound left a connection unread. A new one has no owner yet, and a balancer's next request is another caller's.
- **Fix:** By HTTP/1.1 the answer waits instead, and each request's overhead is its own caller's. A tenant that is over its part gets no grace with a new connection. At first every connection was read between requests, and a burst of headers on 7,950 then left another tenant 29 to 41%. So only one whose answer has waited is. An owner is never over a second ahead.
- **Cost:** Errors and metadata reach a caller that is over its part up to a second late. Its queries on wasteful connections are `unavailable` meanwhile. A balancer that shares HTTP/2 connections still shares their waits.
- **Test:** `TestATenantsOverheadDelaysItsAnswersOnAnyConnectionAndNoOtherTenants`.
