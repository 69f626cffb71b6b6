# T16: a fixed demand wasn't rented for in the mix of a light load

- **Found by:** a reading of the manual against the promises.
- **How it showed:** Queries grew sixfold at a twentieth of the demand. When the load stepped up a minute later, three quarters were refused.
- **Cause:** A new mix counted for the whole demand only from a tenth of the demand, so that one odd client couldn't raise the spend.
- **Fix:** With a fixed demand, a tenth of the load is enough, if that is 1% of the demand.
- **Cost:** One client with 1% of the demand, on an almost idle cluster, can take the spend to the budget.
- **Test:** `TestAFixedDemandIsRentedForInTheMixOfALightLoad`. `TestFewQueriesAreNeverMultiplied` now covers loads up to 1% of the demand, not 10%.
- **Left:** Under those shares the two can't be told apart, and the cheaper reading is taken: `TestKnownIssueAFixedDemandIsRentedForInTheMixOfATrickle`.
  One client's huge queries still take the rating near 0. To leave them out of the mix would make the rating false, since their misses count by products.
