# A second restore undid a cut back to the first backup's budget

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** A budget went from $1 to $3 and back. After a restore from before the raise, and then one from during it, the cluster rented for $3. The default tenant's revocation was undone in the same way.
- **Cause:** A restore kept a witness's lower budget, and [remembered a higher one](second-restore-forgets.md). It forgot an equal one, and a revocation that its source had too.
- **Fix:** It remembers those as well. At first it [dated such a revocation wrongly](remembered-revocation-too-late.md).
- **Test:** `TestACutOrRevocationBackToAnEarlierBackupsOutlivesItsRestore`.
- **A twin,** from a reading of the code after the same test: `c2b517d` keeps no list of void tokens, so two restores revived one that it had revoked. A restore now remembers how far back its witness's list goes, and which tokens were good then: `TestATokenThatTheLastReleaseRevokedStaysVoidThroughTwoRestores`.
