# A dispatcher that woke from a suspension took load, and refused it

**Found by** an independent test. After a suspension of 12 s the machines and clients came back at once, and for 2 s most queries were `unavailable`. The worst window had 89% in time.

**Cause.** For a while after waking, any query may be from before the sleep, and none can win its ID. But the dispatcher said that it reached the registrars.

**Fix.** `Reserver.Reachable` is false until a query of a usual age could win. Clients, machines and balancers then stay with the others, for 2.7 s.

**Test.** `TestADispatcherThatWakesTakesNoLoadWhileItWouldRefuseIt`.

**A wrong guess.** Allowing only for the age of a Go client's query left 29 of a proxy's refused, since a stock request may have waited unseen.
