# A query that was passed on joined parts of different forms

**Found by** an independent tester, in soaks on real processes: about 30 queries in 100,000 got `model error`, because their parts' outputs differed.

**Cause.** A split query whose parts differ in form is sent again whole. One that has been passed to another cell can't be, so the check was skipped, and its own cell's late parts were still joined.

**Fix.** Such a query takes only the parts that have the form of its first. If one doesn't, the other cell's answer is the query's.

**Cost.** It is refused if that cell refuses it.

**Test.** `TestAQueryThatWasPassedOnJoinsNoSlicesOfOtherForms`.
