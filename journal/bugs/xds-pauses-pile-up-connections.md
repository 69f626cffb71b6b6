# An xDS server's stalls piled up connections

- **Found by:** An independent tester, on real processes.
- **How it showed:** After 20 stalls, a caller with the behaviour from before gRFC A115 had 64 connections for 4.
- **Cause:** Each stall had the caller build a new balancer, and such a library keeps the old one for 15 minutes.
- **Fix:** Stalls cause two new balancers in 10 minutes at most.
- **Cost:** After the third stall, grpc-go's miscount of ejections lasts until the next regular renewal.
- **Test:** `TestManyPausesHaveACallerBuildOnlyAFewBalancers`.
