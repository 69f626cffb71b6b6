# Weights that differed only for real rows shared a name and an answer

- **Found by:** independent testers, on real processes.
- **How it showed:** 49 of 50 answers mixed two sets. Apart from that, a server that stopped naming its version had 300 of 300 answers under the old name.
- **Cause:** Only a made-up request checked the operator's name, and an answer with no version fell back on the name from the join.
- **Fix:** Machines are [compared on real rows](../comparing-scores.md). A server that stops naming its version joins again with no name.
- **Tests:** `TestTwoSetsOfWeightsDoNotAnswerUnderOneName`, `TestAReloadThatAFixedRequestDoesNotShowTakesTheNameAway`, `TestNoiseLiveDataAndRoundingTakeNoNameAway`, `TestAServerThatStopsNamingItsVersionAnswersAsUnknown`.
