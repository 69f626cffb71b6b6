# A fixed pool never gave up its outdated Pods

- **Found by:** an independent tester, against a real control plane.
- **How it showed:** After a change of the PodTemplate, a quarter more Pods were billed, and no old one went.
- **Cause:** Warned machines were released ahead of their notice only under a demand, and a fixed pool has none.
- **Fix:** They also go once a fixed pool is whole without them.
- **Cost:** A fixed pool no longer has a warned machine's spare capacity for the rest of its notice.
- **Test:** `TestAFixedPoolReleasesWarnedMachinesOnceTheyAreReplaced`.
