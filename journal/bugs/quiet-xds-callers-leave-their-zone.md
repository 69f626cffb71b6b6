# Quiet xDS callers that cancelled calls left their zone

- **Found by:** An independent tester, on real processes. It came with [the fix for quiet callers](quiet-xds-callers-stay.md).
- **How it showed:** 19% of their calls crossed zones, where 1% had. In our replay, grpc-go made 4 calls a second and cancelled a tenth, and 96 of 255 answers came from the other zone. grpcio cancelled every call, and sent 63 of 73 there.
- **Cause:** One failure in a round ejects a gateway, and a library counts its own cancel as one. The gateway had given no error, so no heartbeat came for up to 10 s.
- **Fix:** A gateway notes each cancel that has no success within 0.12 s on its connection. For 0.4 s its status names that caller's host, as one of 63 groups. Sessions from that group which use the gateway get quick heartbeats. In the same replays no call crossed zones.
- **Not chosen:** Saying that the gateway is erring. That holds off every caller's ejection, so one that cancels would keep all others from leaving a gateway that they can't reach.
- **Cost:** The status has 8 more bytes meanwhile. A caller that is cut off from one gateway tries it again whenever its group cancels such a call. Where a balancer hides a caller's address from its xDS server, the bug remains.
- **Test:** `TestAQuietCallerThatCancelsACallKeepsItsGateway` and `TestACancelledCallQuickensOnlyTheHeartbeatsOfItsHost`. For what remains, `TestKnownIssueACallerBehindABalancerKeepsItsGatewayAfterACancel`.
