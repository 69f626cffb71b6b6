# A new cluster's backup replaced the lost one's

- **Found by:** an independent tester, on real processes.
- **How it showed:** After a mistaken founding, the only good backup was overwritten.
- **Cause:** Only backups of the same cluster were compared.
- **Fix:** The command refuses to replace another cluster's.
- **Test:** `TestANewClusterLacksTheVersionsOfALostOnesBackup`.
