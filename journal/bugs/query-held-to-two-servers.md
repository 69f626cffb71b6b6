# A query that needed three servers was held to two

**Found by** an independent test.

**How it showed.** Queries of 450 rows fitted in one batch, but met their deadline only in three parts. All were lost on 16 idle servers, far under the rating.

**Cause.** A fix for [slowly fatal queries](slow-fatal-query.md) kept every such query off a third server until a part was scored, with no exception, and the rating didn't know.

**Fix.** A query's first parts are again under the older limit alone, which is waived if it could make the query late. The strict one remains for hedges, and for servers that stall on new sizes, where half of the query takes no more than half of its deadline.

**Test.** `TestAQueryThatFitsInABatchGetsAsManyServersAsItsDeadlineNeeds`.

**Cost.** A fatal query with so little time crashes every server that it is spread over, though never the last.
