# Blank registrars vouched for a first cluster

- **Found by:** An independent tester, on real processes.
- **How it showed:** `--first-cluster` was left in place. The controller and two registrars lost their folders, and the third was late. The bill reached $2.00 on a budget of $1.
- **Cause:** The flag counted once most registrars had said that they knew of no other cluster, which any blank one says.
- **Fix:** Every registrar must say so.
- **Cost:** With a registrar down, a true first start waits for it, or for the listing's lag.
- **Test:** `TestBlankRegistrarsDoNotVouchForAFirstCluster`.
