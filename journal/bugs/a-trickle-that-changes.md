# A fixed demand wasn't rented for in the new mix of a very light load

**Found by.** A reading of the promises, after [T16](t16-mix-of-a-light-load.md).

**How it showed.** Every query grew sixfold at under 1% of the demand. When the load stepped up, 22% were in time.

**Cause.** So few queries were taken for one odd client's on an idle cluster, which must not multiply the bill.

**Fix.** The two differ in their history. If the new queries arrive at about the rate at which the declared ones did until just then, and those have gone, the change is general at any load.

**Test.** `TestAFixedDemandIsRentedForInTheMixOfATrickle`.

**Still open.** If only some of a light load's queries grow, they look just like an odd client's: `TestKnownIssueAFixedDemandIsRentedForWhenSomeQueriesOfALightLoadGrow`. `larkspur workload --accept-mix` tells the cluster which it is.
