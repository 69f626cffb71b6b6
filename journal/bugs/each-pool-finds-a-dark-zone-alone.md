# Each model version found a dark zone out for itself

- **Found by:** an independent tester.
- **How it showed:** A rollout took 65 s, with a boot of 2 s.
- **Cause:** Outages were remembered by each version's own name for a type.
- **Fix:** A zone in which one pool's machines have failed, and no pool has a healthy one, is avoided by all. Only the pools that saw it fail probe it, while they have machines. The rollout takes 3 s.
- **Cost:** A version that starts nowhere can keep the others out of an empty zone for 5 minutes.
- **Test:** `TestANewVersionAvoidsAZoneThatIsKnownToBeDark`.
