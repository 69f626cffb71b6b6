# A popular, harmless query was refused for up to an hour after one fault

**Found by** an independent tester, who killed eight model servers together and started them again.

**Cause.** Each server had a copy of the query, each loss counted as a crash, and each crash doubled the refusal. Only pools of three machines or fewer knew which contents they had just scored.

**Fix.** Copies that had arrived before the latest loss take the count to two at most. Every real pool samples what it scores, and a content that was scored just before its losses is refused for 8 s. If it then crashes a server again, the usual rule holds.

**Cost.** The sampling takes up to a thousandth of a core in every cell of real machines. A content that really has turned fatal gets its next try after 8 s, and not a minute.

**Test.** `TestOneFaultThatTakesManyCopiesOfAContentCountsOnce`.
