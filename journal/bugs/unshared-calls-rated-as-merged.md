# Queries that can't share a call were timed and rated as if they did

**Found by** an independent tester. At a twelfth of the rating, 4 to 14% were in time, where queries differed in their shopper, their rows' length or their inputs' order. A caller with four sets of parameters left another 78%.

**Cause.** The worker made a call for each kind of query in a batch. The dispatcher knew only of parameters, and booked every batch as one call.

**Fix.** The dispatcher hashes all that queries need in common. A rare kind is a batch of its own, and a batch of several kinds is sent and booked as one for each.
While most queries are rare, it reports the machines as taking queries whole. A model that takes one shopper, or rows of any length, starts so.

| the tester's two machines | rating before | after |
| --- | --- | --- |
| shoppers, or lengths | about 2,500 | 0 for 2 s, then 74, and 53 to 64 under overload |
| order | about 2,500 | 2,435 for 3 s, then 95 |

**Cost.** Each real query's whole-query tensors are hashed once. The caller with four sets now has 64% in time, and the other 100%.

That left the rating too high where under half of the queries are rare, or some must be split. Cells now report the share that is rare, a fifth too high, and the leader saves the highest. The planner's curves get a call's fixed time for each such query in a batch. On shared machines, a model that takes one shopper, or rows of any length, is rated as whole.

| option | why not |
| --- | --- |
| rate as whole from a lower share | A twentieth of rare queries would rent up to thirty times the machines |
| report a lower speed | That slows a lone query too, so the pool would be rated 0 |
| start every model with several inputs as whole | Nearly every caller keeps one order, and its first pool would be as many times too large |
| sort the inputs where a probe finds that their order changes nothing | A model that reads by place, and scores `a + b*b`, passes a probe of zeros and ones. A wrong score is worse than a late rating |

**Left.** Nothing foretells the inputs' order or the parameters, so the rating follows only once such queries have come, and on shared machines never. `TestKnownIssueQueriesThatShareNoCallAreRatedForFromTheFirst`.

**Tests.** `TestAMinorityOfQueriesThatShareNoCallIsInTheRating`, `TestTheRatingFollowsTheShareOfQueriesThatTakeACallEach`, `TestSharedModelsThatTakeOneShopperInACallAreRatedForACallEach`, `TestQueriesThatCannotShareACallAreNotRatedAsMerged`, `TestTheSignatureForeseesWhichShoppersShareACall`, `TestACallerWithFewOrManySetsOfParametersMakesNoOtherLate`.
