# A restore made a cluster without registrars need them

- **Found by:** An independent tester, on real processes.
- **How it showed:** After `restore --confirm`, each new budget or revocation exited with 1, and each restart of the controller stopped all serving until `confirm-restore`.
- **Cause:** A restore clears `Unidentified`, since a lost version may have had identities. That was taken to mean that registrars had run.
- **Fix:** Only evidence counts: a synced keepsake, a saved identity, or the word of a restore's source or informant that it had either.
- **Cost:** If a backup from before any registrar ran is confirmed by the operator, and nothing in reach knows of registrars, commands don't wait for them until they return.
- **Test:** `TestARestoreMakesAClusterNeedRegistrarsOnlyIfTheyHaveRun`.
