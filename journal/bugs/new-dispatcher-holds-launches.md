# Launches wait 90 s once a new name has replaced every dispatcher

This is a cost of [a launch's witness](launches-without-a-witness.md), and it is open.

- **Found by:** an independent test of that fix, on real processes.
- **How it shows:** On EC2, the only dispatcher died with the machines, and its replacement had another name. A fixed demand was unmet for 93 s, against 11 s under the same name.
- **Cause:** The leader can't tell a dead dispatcher from one that is cut off by refused connections. That one would vouch for a minute, to old disks that don't miss the newcomer. A launch within that time could be rented twice.
- **Why it stays:** Each way out moves the cost. Trusting the newcomer brings back the overspend of `TestOldDisksRentNothingIfTheOnlyWitnessIsOneThatTheyDoNotKnow`. Vouching for only 13 s would fit promise 2 here, but controllers that were down for longer would rent nothing for 5 minutes. A newcomer at the same address proves no death, since a name or an address can be moved away from a host that is cut off.
- **Not tried:** Having the cloud witness such a launch, by a shared token that the first request after every roll call would have to take too.
- **Test:** `TestKnownIssueADispatcherThatReplacesAllOthersUnderANewNameHoldsUpNoLaunch`.
