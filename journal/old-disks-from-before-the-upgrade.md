# Disks from before the upgrade rent beside unlisted machines

- **Found by:** an independent reading of the code, confirmed in virtual time. It is open.
- **How it shows:** Every controller returns on a disk from `c2b517d`, and every dispatcher restarts. All that was launched since those disks is too new to be listed, so nothing halts the controllers, and they rent it again.
- **Cause:** A state in that release's format begins no [wait for the listings](old-disks-rent-twice.md).
- **Why it stays:** It looks just like an upgrade with a full stop. The upgrade could begin the wait, but every such upgrade on EC2 would then replace no machine for 5 minutes. That wasn't tried.
- **Test:** `TestKnownIssueDisksFromBeforeTheUpgradeRentNothingBesideUnlistedMachines`.
