# Disks from before the upgrade rented beside unlisted machines

- **Found by:** an independent reading of the code, confirmed in virtual time.
- **How it showed:** Every controller returned on a disk from `c2b517d`, and every dispatcher restarted. All that was launched since those disks was too new to be listed, so nothing halted the controllers, and they rented it again.
- **Cause:** A state in that release's format began no [wait for the listings](old-disks-rent-twice.md).
- **Fix:** The leader waits unless every dispatcher has kept running, and saves the wait with the new format.
- **Cost:** An upgrade with a full stop looks the same, so on EC2 it rents nothing for 5 minutes. A rolling one doesn't wait.
- **Tests:** `TestDisksFromBeforeTheUpgradeRentNothingBesideUnlistedMachines`, `TestAnUpgradeWhoseDispatchersKeepRunningWaitsForNoListing`.
- **What is left:** The old format can't hold the wait, so a change of leader before the new one is saved ends it.
