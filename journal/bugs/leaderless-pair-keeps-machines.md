# Two dispatchers that lost the leader together kept their machines, which it then released

- **Found by:** an independent test, on real processes.
- **How it showed:** All was in time for 13 s, and then nothing was answered for a boot.
- **Cause:** Each heard the other, so neither counted as isolated. The leader heard a third, and took their silence for loss.
- **Fix:** A dispatcher with no way to a leader, which also misses a peer, takes no machine that has a dispatcher, and sends one worker to look for another. If that finds one, all follow. A request to move is withdrawn once its cause has gone.
- **Tests:** `TestDispatchersThatLoseTheLeaderTogetherSendTheirMachinesToOneThatHasIt`, `TestNoMachineMovesForAnOutageOfTheControllersAndADeadStandby`.
- **What failed, or was guessed wrong:** From inside, this looks like an outage of the controllers beside a dead standby, where every worker asking would swamp the dispatchers. At the end of such an outage, the first to find the leader took the other's scout, so a dispatcher stays wary for a second.
