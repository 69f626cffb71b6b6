# One machine that took queries whole stopped all merging

**Found by** an independent tester: 68% were in time, at a twentieth of the rating.

**Cause.** A caller marked a query as whole if any version that might score it needed that.

**Fix.** A dispatcher sends every query whole to a version that divides none, as it already did with ranking queries. So callers leave such versions out when they mark a query's rows.

**Test.** `TestAMachineThatTakesQueriesWholeGetsThemSoBesideOneThatDividesThem`.
