# A far tenant of weight 0 took the rating to almost nothing

**Found by** an independent tester. Bulk queries from 50 ms away took the rating from 1,141 to 20, and the pool from 7 machines to 60.

**Cause.** The pool is rated for the median client's delay, and clients were weighed by their open queries. A far, patient client has the most.

**Fix.** A client is weighed only by the queries that the pool is rated for, which leaves out a tenant of weight 0 and a flood. A query whose deadline is k times the shortest has 1/k² of the weight, and counts for 1/k of its delay.

**Test.** `TestAFarBulkCallerDoesNotSetTheDelayThatThePoolIsRatedFor`.
