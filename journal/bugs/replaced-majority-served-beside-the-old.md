# Two replaced registrars served beside the old two

**Found by** an independent review. On real processes, two of three registrars ran on with a dispatcher behind a partition, and their addresses went to new processes with empty folders. All of 100 IDs got two responses.

**Cause.** New identities voted once every registrar accepted them. Two of those three were new themselves, and so proved nothing.

**Fix.** An old majority answers nothing without a dispatcher. So each registrar tells its peers which dispatchers are connected to it, and the survivor tells the replacement. That votes once each of them has connected to it, or after `members forget`. If it had to wait, it then acts as if it had just started, since the old ones may have granted keys until then. None of 100 IDs now gets two responses.

**Not taken.** Always waiting for the operator would stop a cluster whose two registrars merely lost their disks. A closed connection is no proof of a stop, since a firewall can close it. The names aren't kept on disk: after a restart of every node, containers have other names, and the wait would never end by itself.

**Cost.** If a dispatcher is lost for good along with most registrars' folders, or in the minute before, IDs wait for that command.

**Left.** No registrar has run throughout, as when all three are replaced. Or the old ones serve a dispatcher that first came to them after the partition began, or that has connections to both sides.

**Tests.** `TestReplacementsWaitForTheDispatchersOfTheOldMajority`, `TestReplacementsThatHaveWaitedVouchForNothingFromThatTime` and `TestReplacedRegistrarsWaitForAnAbsentDispatcherOrTheOperatorsWord`.

**Since replaced.** The wait for dispatchers, and its tests, gave way to [the operator's word](../registrar-identities.md).
