# Old disks rented again after a partition that refused connections

- **Found by:** a reading of the code.
- **How it showed:** The leader rented while every dispatcher's connections were refused. The controllers returned on old disks, and rented again before the listings showed those machines.
- **Cause:** A dispatcher took refusals for controllers that were down, and vouched that it had missed nothing. One such word was enough, though the only dispatcher that knew better might have restarted.
- **Fix:** Where listings lag, a request is sent only once a dispatcher has its version, or after 90 s. A dispatcher vouches for a minute after it last heard a leader. The roll call spares the wait only if every member has kept running.
- **Cost:** On such a cloud a launch leaves up to half a second later, and 90 s later while the leader reaches no dispatcher. A majority that was down for over a minute, or that returns while a dispatcher is down, waits for the listings: 5 minutes on EC2.
- **Tests:** `TestOldDisksRentNothingAfterAPartitionThatRefusedConnections`, `TestOldDisksRentNothingAfterALongPartitionThatRefusedConnections`, `TestOldDisksRentNothingIfTheOnlyWitnessHasRestarted`.
- **What failed, or was guessed wrong:** A wait after every roll call is simpler, and leaves nothing. But a graceful restart of a lone controller would then replace no machine for 5 minutes on EC2, which breaks promise 2 with no fault. A chain of shared tokens, as at [a founding](founded-before-the-listing.md), would let one call without a reply hold up all others. The first fix took any dispatcher for a witness, even one that had joined during the partition, which old disks don't miss. A new name now counts once an older one has heard of it, or after 90 s: `TestOldDisksRentNothingIfTheOnlyWitnessIsOneThatTheyDoNotKnow`, `TestDispatchersThatHaveReplacedTheOthersWitnessLaunches`.
