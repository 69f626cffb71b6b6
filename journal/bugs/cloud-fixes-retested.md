# Seven bugs that the fixes to renting brought

An independent test of those fixes found each on real processes, with a loopback mock of EC2.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After the upgrade from `c2b517d`, EC2 billed $1.40 on a budget of $1 | That release took instance types from the settings file, so the saved ones could be stale and dearer. We had assumed that a line in the changelog would do | The upgrade saves the file's instance types at the higher of the two prices, unless one `larkspur catalog` gave both the saved types and their price | `TestTheUpgradeSavesTheInstanceTypesThatTheLastReleaseRented` |
| A file of profiles for one model stopped all renting | Its empty instance types were copied to every version | A type that names none keeps those that it has. One model's catalog gives the others only prices | `TestAModelsFileOfProfilesLeavesTheOffersAlone` |
| After 15 s of server errors, the replacements were launched and ended at once | Their request had been given up, and its repeat launched them | They join the pool, and go only if they are spare | `TestMachinesThatWereGivenUpAreKeptIfTheyLaunchAfterAll` |
| A price rise during a launch in doubt stopped that type for 25 minutes | Any request that was given up made its type count as sold out | Only one that keeps failing does | `TestATypeIsRentedAtItsNewPriceWhileAnOlderRequestIsInDoubt` |
| A higher budget released part of a fixed pool | The new share ignored what was held, and gave the money to one dear machine | Held machines come first | `TestAHigherBudgetReleasesNothingOfAFixedPool` |
| A restore still ended every instance, if the dispatchers came back late | Only an orphan that served could take a saved machine's place | Any orphan takes that of a machine which the cloud doesn't list | `TestARestoredClusterKeepsTheMachinesThatReplacedItsBackups` |
| A cut that the planner was late for evicted a whole type that the workload needed, and the rating stayed at 13 | Types went whole, by what they do for their price. A fixed demand that is out of reach then forbade every swap | Such a cut shrinks the pool in proportion. A swap may go ahead if it gains a quarter | `TestACutThatThePlannerIsLateForKeepsTheMix`, `TestAPoolThatACutLeftFarFromItsBestIsSwapped` |
