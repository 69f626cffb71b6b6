# An ordinary power cut needed the operator's word

*Model-written.*

**Seen.** On real processes, every host got a new boot ID. IDs stayed `unavailable` if the dispatchers came back under other host names, or if a proxy that had stayed up had dropped an idle tenant's session meanwhile.

**Cause.** Only a gateway with the same host name proved a reboot. And the proxy said that the session had ended when nobody could hear it.

**Fix.** [A registrar proves its host's reboot too, and a session waits to end](../silent-gateways.md#a-list-of-the-gateways-and-proxies). `TestARegistrarsRebootAccountsForTheGatewaysOnItsHost` and `TestAnIdleSessionIsKeptUntilTheRegistrarsCanHearOfItsEnd` check it.
