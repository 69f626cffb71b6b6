# H1: a partly cut-off dispatcher kept all the machines

- **Found by:** an independent test, on real processes.
- **How it showed:** Nothing was answered for as long as the cut lasted, with only stock callers, or with clients and registrars cut together.
- **Cause:** Only Go clients counted as evidence of a partition. Gateways and relays passed over a cell without registrars, though they win IDs themselves.
- **Fix:** They use such a cell now. A dispatcher that is short of machines and misses a peer claims them in the count that it already reports to the registrars. An idle one that most peers don't reach gives its machines up, and takes no settled one back until it hears them again. One that reaches neither registrars nor peers gives them up unasked. A standby announces that it can relay, which bridges one cut link.
- **Tests:** `TestStockCallersAreServedWhateverOneDispatcherIsCutFrom`.
- **What failed, or was guessed wrong:** A later test found that a trickle from a Go client kept the machines in place, though the client reached the others too. A claim now says how many Go clients would follow (`TestMachinesLeaveACutOffDispatcherOnlyIfItsGoClientsCanFollow`). A dispatcher's own claim at first hid the others' counts of Go clients, so it took its machines back. The leader could arbitrate, but that needs a new frame and a majority. Two idle dispatchers that are cut apart swap the machines every few seconds, until one gets queries: a balancer sends none to a gateway that isn't ready, so silence proves nothing. Callers on both sides of a cut, with no third dispatcher between them, are served on one side only.
