# A paused gateway's or proxy's IDs could expire

**Seen.** An answer waited in a paused process's kernel, and its ID was won again. That happened after 30 minutes if the gateway's connections were reset, the proxy's dispatcher stopped, or the room for kept IDs was full. It happened at once if most registrars lost power just after the grant.

**Cause.** The registrars kept IDs only when they saw a certain kind of silence, and forgot them in every other case.

**Fix.** They keep them until there is [proof that the answer can't leave](../silent-gateways.md#trails-that-end-only-on-proof).

**Tests.** `TestASilentGatewaysIDsAreKeptThoughItsConnectionsAreReset`, `TestASilentProxysIDsAreAlwaysKept` and `TestAnIDThatIsLostWithThePowerIsNotWonWhileItsGatewayIsSilent`.
