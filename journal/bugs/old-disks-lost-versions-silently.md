# Old disks lost versions with no halt, and their backup replaced a good one

- **Found by:** a model's reading of the journal.
- **How it showed:** Only in tests: a majority returns with old disks, every dispatcher restarts, and the lost versions touched no machine.
- **Cause:** Only dispatchers and the cloud witnessed versions.
- **Fix:** The leader leaves each version's number and legacy with the registrars, sealed with the cluster's key. A roll call reads them, which takes up to 2 s longer if most are silent. At first nothing else did, and a tester showed that a registrar which came back late was overwritten unread. The leader now reads each before it replaces it. `larkspur backup` won't replace a file whose version the controllers lack.
- **Test:** `TestRegistrarsWitnessVersionsThatEveryOtherNodeHasLost`, `TestABackupFromOldDisksReplacesNoLaterOne`.
- **What is left:** The same loss, if the registrars restart too.
