# An answer in a paused gateway's kernel outlived its ID

**Found by** reading, and played in virtual time. A copy that came after the registrars' memory got a second response.

**Cause.** Only its holder renews a key, and a paused one can't.

**Fix.** The registrars [keep a silent gateway's or proxy's last IDs](../silent-gateways.md) until it is heard, or the operator releases them.

**Tests.** `TestASilentGatewaysIDsAreKeptUntilItIsHeard`, `TestASilentGatewaysIDsOutlastChangesOfEveryRegistrar`, `TestAnIDOutlastsItsAnswerInAPausedGatewayBeyondTheMemory` and `TestAProxysIDIsKeptAndThenComesFree`.
