# After a restore, a dispatcher with one running seed never found the leader

- **Found by:** an independent tester.
- **How it showed:** It restarted, and stayed without a configuration while that seed followed.
- **Cause:** A restore into empty folders saves no roster, and a follower named only a saved one.
- **Fix:** A restored cluster's controllers name those in their flags. The leader does so too, or a dispatcher whose only seed led would be lost when that stopped. Saving a roster at every restore would have broken clusters that spell an address differently on each host.
- **Test:** `TestOneSeedIsEnoughAfterARestoreIntoEmptyFolders`.
