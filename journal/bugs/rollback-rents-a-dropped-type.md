# A rollback rented a dropped type at its old price

- **Found by:** an independent tester, on real processes and a mock of EC2.
- **How it showed:** A catalog dropped a type whose price had doubled. A rollback rented it again, and the bill was $1.20 on a budget of $1.
- **Cause:** Each model version has its own copy of the types, and a catalog replaced only the heaviest version's. Earlier versions, other arms and other models kept the type, at a price that nobody maintained.
- **Fix:** An offer that a model's catalog drops leaves all of its versions, by a command or by `apply`. The cluster's catalog also reaches models that have no profiles of their own. They gain the new catalog's types, so a rollback still works.
  A gained type keeps the version's old `start` unless the new one names `{version}`, since it could otherwise load another version's weights.
- **Rejected:** Giving a waking version only the offers that some awake version lists. A rollout to other hardware would then have had no way back.
- **Cost:** A version that gains a type is planned by another version's profile until its speed has been measured.
- **Tests:** `TestNoVersionRentsATypeThatItsCatalogDropped` and `TestTheClustersCatalogLeavesAModelItsOwnProfiles`.
