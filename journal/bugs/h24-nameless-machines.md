# H24: a cut during a launch left the kept machines without names

- **Found by:** an independent test, on real processes and a loopback mock of EC2.
- **How it showed:** Seven machines were billed and never served, until they were replaced 77 s later.
- **Cause:** During a cut a request is withdrawn, which tried to name its instances only once.
- **Fix:** A withdrawal returns the IDs at once, and goes on naming.
- **Tests:** `TestTheInstancesOfAWithdrawnRequestAreNamedOnceEC2KnowsThem`.
- **What failed, or was guessed wrong:** Holding the outcome until the names are set would let a denied `CreateTags` hold a cut up. If the leader dies in those seconds, the machines are replaced as ones that never came up.
