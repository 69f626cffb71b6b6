# A dispatcher panicked on a debut that came before its configuration

**Found by** a restart of a dispatcher while the controllers were paused. A peer scored a new version's tenth query, and told it so.

**Cause.** The dispatcher made its table of versions when its first configuration came. Each handler of a peer's frame had to remember that, and the one for debuts didn't.
An earlier test sent every kind of frame to such a dispatcher, but with empty bodies, so the loop over the debuts never ran.

**Fix.** The table exists from the start, and is empty until the configuration comes. So no handler needs the check.

**Tests.** `TestADispatcherHearsOfADebutBeforeItHasAConfiguration`, and [the search](../any-order.md), which finds it unaided.
