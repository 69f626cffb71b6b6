# After a restart of every node, IDs were refused for 12 to 14 s

**Found by** an independent tester, who killed every node and started each 1 s later on its own folder.

**Cause.** A registrar that nobody reaches in its first 2 s starts its wait again, since its address may have led elsewhere until then. Only a lineup counted as being reached, and the controllers take over 2 s to elect a leader.

**Fix.** Restarted controllers ask the registrars at once anyway. That question now names the address that was dialled, and counts.

**Test.** `TestIDsAreServedAsSoonAsTheRegistrarsMayAfterEveryNodeHasRestarted`.
