# A canary's NaN and infinity were compared with queries that had no answer

**Found** with `--canary 100`, on real processes, and a model that masks products with minus infinity.

**It showed** as a canary that was compared again for good. A version with only NaN would have kept all the shoppers that way. And a sound version that masks was rolled back if the old one failed most of its queries.

**Cause.** The others' answers counted only once the canary had a weight, when they may get no more queries. And their share of flaws was taken of all their queries, answered or not.

**Fix.** Dispatchers count the queries whose outputs they have scanned, and shares are of those. The others' count from the rollout's start.

**Test.** `TestACanaryIsComparedWithTheAnswersThatTheOthersGave`.
