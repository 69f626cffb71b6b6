# Failing disks hid a paused gateway

*Model-written.*

**Seen.** A paused gateway's ID was won again after every registrar was killed with a full or stalled disk, or lost power just after the gateway had connected. The full disks were played on real processes too, and the ID got two predictions.

**Cause.** A registrar waits only for the gateways that its folder lists, and only if it knows that the folder lacks something. The list was among the ordinary blocks, and a stall left no sign.

**Fix.** [The list has a file of its own](../silent-gateways.md#a-list-of-the-gateways-and-proxies), and a folder that ends before its registrar was last heard counts as lacking. `TestAnIDIsNotWonAgainThoughTheBlocksLackItsGateway` checks it.
