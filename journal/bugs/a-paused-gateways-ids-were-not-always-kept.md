# A paused gateway's IDs were not always kept

**Trigger.** A gateway is paused with an answer in its kernel. Most registrars restart within 5 s, or earlier silent gateways have filled the room for kept IDs. The ID is sent again, with a new date, over 30 minutes later.

**What happened.** The copy got a second response.

**Cause.** Which gateway had been granted which IDs was only in a registrar's memory. And one bound, meant for proxies, applied to gateways too.

**Fix.** The folder records it, and the bound refuses only a proxy's IDs. [The design's entry](../silent-gateways.md#a-second-look) has the costs.

**Tests.** `TestASilentGatewaysIDsAreKeptThoughEveryRegistrarStopsAsItIsPaused`, `TestASilentGatewaysIDsAreKeptThoughEarlierOnesHaveTakenTheRoomForThat`.
