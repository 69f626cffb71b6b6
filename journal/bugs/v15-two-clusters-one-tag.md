# V15: two clusters with one tag ended each other's instances

- **Found by:** a reading of the code, confirmed by an independent test, on real processes and a loopback mock of EC2.
- **How it showed:** A second cluster ended all of the first one's instances, and both went on renting.
- **Cause:** The tag, which the operator types, was the only mark of ownership.
- **Fix:** Each token starts with the cluster's name, and listings already show tokens. Machines' names end with part of it, so that two clusters' machines don't share a name.
- **Tests:** `TestAnotherClustersInstancesUnderTheSameTagAreLeftAlone`.
- **What failed, or was guessed wrong:** A new tag would have changed the call, so that a request of the last release could not be repeated, and would have needed a new format of the ledger.
