# A new gateway or proxy could be in no folder

**Found by** an independent review of the journal. It wasn't played on real processes. A newcomer gets an ID and is paused with the answer. Most registrars then lose power before its name is synced, or have stalled or full disks. They wait for nobody, and the ID is won again.

**Cause.** Grants didn't wait for the list of gateways and proxies, and a stalled disk took no mark of its stall.

**Fix.** [A grant waits for the name](../silent-gateways.md#a-grant-waits-for-the-name), and the mark goes to shared memory first. A list that doesn't fit no longer damages the last one.

**Tests.** `TestAnIDIsNotWonAgainThoughNothingOfItsProxyHadReachedTheDisks`, `TestDisksThatSyncNothingStopOnlyNewOutletsAndSaySo` and `TestABlockIsOnRecordThoughTheDiskTakesNeitherItNorTheMark`.
