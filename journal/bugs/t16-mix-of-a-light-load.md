# T16: a fixed demand wasn't rented for in the mix of a light load

- **Found by:** a reading of the manual against the promises.
- **How it showed:** Queries grew sixfold at a twentieth of the demand. When the load stepped up a minute later, three quarters were refused.
- **Cause:** A new mix counted for the whole demand only from a tenth of the demand, so that one odd client couldn't raise the spend.
- **Fix:** With a fixed demand, 1% of it is enough, if those queries have taken the declared ones' place. An odd client's come on top of them.
- **What failed:** At first a tenth of the load was enough. An independent test then had one client's 25 queries a second, beside 150 others, multiply the bill by five.
- **Cost:** One client with 1% of the demand, on a cluster that has next to no other traffic, can take the spend to the budget.
- **Test:** `TestAFixedDemandIsRentedForInTheMixOfALightLoad` and `TestAnOddClientBesideALightLoadIsNeverMultiplied`. `TestFewQueriesAreNeverMultiplied` now covers loads up to 1% of the demand, not 10%.
- **Left:** Under those shares the two can't be told apart, and the cheaper reading is taken: `TestKnownIssueAFixedDemandIsRentedForInTheMixOfATrickle`.
  One client's huge queries still take the rating near 0. To leave them out of the mix would make the rating false, since their misses count by products.
