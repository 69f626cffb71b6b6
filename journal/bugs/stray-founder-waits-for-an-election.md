# A stray founder founded a cluster at the next election

- **Found by:** [the mixed schedule](../mixed-schedule.md).
- **How it showed:** Controllers that a restore had left out, with empty disks and `--new-cluster`, saved a second version 1.
- **Cause:** They were held back only while the registrars had a leader.
- **Fix:** One that has seen that for 8 s founds nothing until it is restarted.
- **Test:** `TestNoClusterIsFoundedWhileItsRegistrarsHaveALeader`.
