# A proxy couldn't say that it had ended

**Found by** an independent tester, on real processes. After a new token, a revocation or an orderly stop, the registrars kept a proxy's last IDs for good. The next power cut then waited for `release-ids`, and a revocation during a burst stopped the default tenant's proxies.

**Cause.** A session says that it has ended on its own connections. The dispatchers had closed those with the token. At a stop, it used the latest connection to each address, which could be a side connection that the router had since closed. And a sender that was no longer listed counted as the default tenant, with no share.

**Fix.** The router gives the session its open connections. A dispatcher tells a proxy that its token has ended, refuses its queries and reservations at once, and hangs up 8 s later. Saying it on another token's connection was the first idea, but a proxy whose own token ends has none. A revoked sender counts only against itself.

**What is left.** A proxy that is paused or cut off for those 8 s still leaves its IDs: `TestKnownIssueAProxyThatIsPausedAsItsTokenEndsLeavesNoIDsBehind`. During them, a connection that claims to be a proxy's can still read the models' metadata.

**Tests.** `TestAProxyThatStopsInGoodOrderLeavesNoIDsBehind`, `TestATokenThatEndsLeavesNoIDsOfItsProxyBehind` and `TestARevokedTenantsSilentProxyCountsAgainstNoOtherTenant`.
