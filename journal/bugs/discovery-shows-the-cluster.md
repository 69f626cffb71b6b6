# Discovery showed zones and models to anyone

- **Found by:** A review of this journal.
- **How it showed:** Whoever reached the gRPC port could list the gateways' names, zones and weights, and tell which held a model.
- **Cause:** A library sends no token to its xDS server.
- **Fix:** A bootstrap file has a key in its node's metadata, which libraries do send. It is a hash of the client token's hash, so no new secret has to be dealt out. A caller without it gets bare addresses. Refusing it would have stopped every caller whose file is from an earlier release, to hide what the dispatchers' DNS name already tells. A wrong key was refused at first, and an independent tester found that a new client token then stopped every caller. It now counts as none.
- **Cost:** A caller with an old file is no longer kept in its zone.
- **Test:** `TestACallerWithoutTheKeyLearnsNothingOfZonesModelsOrWeights`.
