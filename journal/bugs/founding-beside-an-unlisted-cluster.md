# A founding under `{id}` rented beside a cluster that wasn't listed yet

- **Found by:** a model's reading of the code.
- **How it showed:** In virtual time, the bill was twice the budget until the listings caught up.
- **Cause:** An empty first listing passed for proof.
- **Fix:** A cluster with no machines sends its next launch under a token that all of its pattern share. A new one waits for the count unless EC2 takes that. Its other first requests go one call later. [What is left](../bounds-of-money.md).
- **Test:** `TestAFoundingUnderANewTagCountsALostClusterThatIsNotListedYet`.
- **The first fix had a fault.** A tester showed that one server error on a claim stopped renting for a lag. Only a claim from an earlier leader now waits for the listings (`TestAServerErrorOnAClaimDoesNotStopTheRenting`).
