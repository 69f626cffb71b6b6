# Booting machines never found dispatchers that had moved

**Found by.** An independent test.

**How it showed.** After a rolling restart onto other ports, they stayed `booting` for a minute more, and the demand was unmet.

**Cause.** A machine knows only the addresses in its request.

**Fix.** The leader replaces it as soon as the membership has none of those addresses.

**Tests.** `TestBootingMachinesThatKnowNoDispatchersAddressAreReplacedAtOnce`. `TestKnownIssueMachinesThatBootWhileEveryDispatcherMovesMeetTheDemandInTime` shows what is left.

**What else was tried, and what is left.** That still costs the part of a boot that had passed. A leader that takes over after the move doesn't know the old addresses, and waits as before. Stable addresses avoid both. A full fix needs a way to reach a machine that has no connection yet: a new call to the simulated cloud, and on EC2 new tags that the worker reads again.
