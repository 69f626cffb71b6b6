# A proxy whose own token was refused served no one, and gave the wrong reason

**Found by** a reading of the code, and by an independent test.

**How it showed.** A proxy that started with a wrong or revoked token told every caller `unavailable: this server has no configuration yet`, for good, even one with a good token of its own.
One whose token was revoked later turned not ready, and went on judging its other callers' requests by the models that it had last heard of.

**Cause.** A proxy heard of the models only on the connections of its own token. A request was checked against those before its caller's connections were opened.

**Fix.** It goes by the connections of any token that works, for its readiness too. While it has none, a caller's token opens some, whether or not that request passes. Callers without a token get `unauthenticated`.

**Test.** `TestAProxyWhoseOwnTokenIsRefusedSaysSoAndServesOtherTenants`.

**Left.** The first request with a good token is `unavailable`, if such a proxy has never had a configuration (`TestKnownIssueAProxyWhoseOwnTokenIsRefusedServesTheFirstCallerWithAGoodOne`). A fix would have to hold the request until one comes, and none was tried.
