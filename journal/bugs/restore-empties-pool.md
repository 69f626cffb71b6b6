# A restore on EC2 ended every serving machine, and rented none for 10 minutes

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** The backup's instances had long been replaced, and EC2 had forgotten them.
- **Cause:** Their successors were orphans, and so were released. The forgotten ones held the whole budget until EC2 had denied them for 10 minutes.
- **Fix:** After a restore, orphans join the pool as far as the budget allows. One that serves evicts machines that don't. Nothing new is rented, so the bill can't rise.
- **Tests:** `TestARestoredClusterKeepsTheMachinesThatReplacedItsBackups`.
- **What failed, or was guessed wrong:** The first fix of V8 made this worse: it released the orphans and then rented nothing for 5 minutes, after any restore. Freeing the forgotten machines' money sooner would have needed a launch time that old backups lack.
