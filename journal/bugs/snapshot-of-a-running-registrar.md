# A fresh snapshot of a running registrar's volume passed for a restart

**Found by** an independent review. On real processes, two of three registrars ran on with a dispatcher behind a partition. One's ext4 image was copied, and its replacement started on that. All of 100 IDs got two responses.

**Cause.** A snapshot has the same inodes, and ends after any peer last heard its writer. So the replacement had the identity, and one peer's acceptance was enough.

**Fix.** The folder records the host on which its identity was last held: the host's name, its machine ID, and `$NODE_NAME`, which the chart sets. On another host, a registrar that too few peers speak for [waits for the last one's dispatchers](replaced-majority-served-beside-the-old.md). None of 100 IDs now gets two responses.

**Not taken.** The same wait at every restart would need an operator whenever two hosts lose power and only one returns. Taking every moved volume for a replacement would stop IDs whenever a Pod changes its node while another registrar is down.

**Cost.** IDs wait for `members forget` if a registrar crashes and its volume moves, while another is down and a dispatcher is lost for good.

**Left.** A snapshot on the same host, or on a clone with the same name and machine ID, and what the wait itself leaves.

**Tests.** `TestReplacementsWaitForTheDispatchersOfTheOldMajority` and `TestARegistrarThatHasMovedStillWaitsAfterARestart`.

**Since replaced.** The wait for dispatchers, and its tests, gave way to [the operator's word](../registrar-identities.md).
