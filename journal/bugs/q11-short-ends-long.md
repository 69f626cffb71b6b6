# Q11: a 60 ms query ended a 10 s one

**Found by** an independent test, with a pause of 150 ms.

**Cause.** The main connection belonged to the longest deadline in use, and changed hands at once, while shorter queries were still open on it. Hanging up on one of those ended the long one.

**Fix.** The router's "longest deadline" is gone. A main connection takes a query only if the deadlines open on it stay within a factor of 4/3, and otherwise the query's band has a side connection.

**Test.** `TestAShortQueryEndsNoLongOneInEitherOrder`.
