# A delayed `demand` undid a later floor, or a later common demand

- **Found by:** an independent tester, and a review of the code.
- **How it showed:** During a floor of 1,500 the rating fell to 375. An acknowledged `demand 2000` became 1,050.
- **Cause:** Two settings passed each other unless a list said that they were related.
- **Fix:** The default is reversed. The settings of one pool conflict, and common ones with every model's, unless their kinds are listed as commuting. Trying all pairs found one more case: on shared machines the common demand had the default model's name. Comparing what two edits write wouldn't do, since a fixed demand voids a floor without touching it. The cost is a 409 for a few harmless pairs, such as the default model's catalog and another's rollout. A second tester showed that the first version of this also refused a rollback after another model's demand, and a resent change that had been saved. Both pass now.
- **Test:** `TestALateEditPassesALaterOneOnlyIfTheyCommute`.
