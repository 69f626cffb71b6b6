# One shared model's huge queries took every model's rating

- **Found by:** an independent tester.
- **How it showed:** One query a second of 5,000 products left another model rated 0 of its 100. Three a second of ten times the declared size left it 81.
- **Cause:** Each model's rating was a share of the pool's, which is rehearsed for the mix of all. Queries that are late on any pool make that 0.
- **Fix:** While the pool's mix is over twice as hard as its median model's, it is rehearsed for that one too. The models that aren't odd count on the second rating, up to their demands.
- **Cost:** A second rehearsal meanwhile. The pool's own rating can be under the sum of its models'.
- **Test:** `TestOneModelsHugeQueriesLeaveAnotherItsRating` and `TestOneModelsLargerQueriesNeverTakeAnotherUnderItsDemand`.
