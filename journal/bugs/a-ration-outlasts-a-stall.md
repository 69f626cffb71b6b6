# A ration outlasts a stall

**This is open.**

**Found by** an independent tester, on real processes.

**How it shows.** One Go client sends 200 queries every 50 ms, which is 8% of the rating. The dispatcher stalls repeatedly for 0.8 s. In 5 rounds of 16, queries are then refused as short of CPU for 0.7 to 2.3 s more, with as little as 7% in time. `ce96a12a` has it in 4 of 16, and `21d73ed4`, which has no rations, in none of 14.

**Cause.** A client's card allows only tiny bursts, and a ration is lifted by about a tenth at each review.

**Test.** `TestKnownIssueABurstyClientsRationEndsWithAStall`, in which only 16 queries of each burst come with their rows.
