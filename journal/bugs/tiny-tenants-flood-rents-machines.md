# A tenant's mild flood changed the plan

- **Found by:** a known issue.
- **How it showed:** A tenant with 1% of the weight took the load 4% over the rating. Its mix was planned for, and 13 machines were added to 23.
- **Cause:** A tenant counted for the plan while under a tenth of its queries were refused.
- **Fix:** One that sends ten times its share is left out, as one of weight 0 is. We first left out any tenant that is over its share in an overload. An overload that mild takes longer to see than a mix does, and 5 of 6 seeds still rented.
- **Cost:** The rating doesn't follow such a tenant's sizes.
- **Test:** `TestATenantsMildFloodRentsNoMachine`.
