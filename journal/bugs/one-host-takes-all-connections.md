# One host used up the connections

- **Found by:** An independent tester, on real processes.
- **How it showed:** With an unread answer on each of 4,096 connections, another host's 100 of 100 were closed, and so were probes.
- **Cause:** Connections were shared only among named tenants.
- **Fix:** Off loopback, hosts share them as they do the other limits. One place in 64 is never bound, so probes get in.
- **Cost:** One host, such as a lone balancer, gets seven eighths of what it did.
- **Test:** `TestBusyConnectionsLeavePlacesForAnotherHostAndForProbes`.
