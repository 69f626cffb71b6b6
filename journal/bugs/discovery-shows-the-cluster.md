# Discovery showed zones and models to anyone

- **Found by:** A review of this journal.
- **How it showed:** Whoever reached the gRPC port could list the gateways' names, zones and weights, and tell which held a model.
- **Cause:** A library sends no token to its xDS server.
- **Fix:** A bootstrap file has a key in its node's metadata, which libraries do send. It is a hash of the client token's hash, so no new secret has to be dealt out. A caller without it is told only of the gateway that it has reached, until its host shows a token there. At first such a caller got all the bare addresses. That told strangers too much, and lost the zones of every file from 0.4.0. A wrong key was refused at first, and an independent tester found that a new client token then stopped every caller. It now counts as none.
- **Cost:** A caller with an old file sends its first calls to its xDS server, and all of them if a balancer hides its address. A stranger at a tenant's address is steered too, and so learns addresses and shares.
- **Test:** `TestACallerWithoutTheKeyLearnsNothingOfZonesModelsOrWeights`, `TestACallerWithoutTheKeyLearnsOfNoOtherGatewayUntilItsHostShowsAToken`.
