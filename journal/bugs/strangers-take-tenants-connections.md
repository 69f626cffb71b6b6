# Connections with no token got tenants refused

- **Found by:** An independent tester, on real processes.
- **How it showed:** Beside 3,200 silent connections, a tenant had 47 of its 150 refused.
- **Cause:** They counted towards the three quarters after which shares apply. A tenant's count was also one for both ports.
- **Fix:** Only connections that are bound to a tenant count, for each port apart. Of the others, the host that has most makes way. The same rule now picks among strangers' calls and large header blocks.
- **Cost:** None.
- **Test:** `TestStrangersTakeNoTenantsShareOfConnectionsAndNoOtherHostsPlace`, `TestATenantsConnectionsToOnePortDoNotCountAtTheOther`.
