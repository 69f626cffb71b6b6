# A favored tenant's backlog stood for good

- **Found by:** a test of another tenant's slowly rejected queries, in virtual time.
- **How it showed:** On four servers, 11 to 92% in time at 40% of the rating. Nothing was refused, and batches had 1 to 100 products of 1,000.
- **Cause:** A small cell always saves its oldest query with a short batch. The limit for an overload used to end that spiral, and [favored queries](t05-mild-floods.md) are exempt from it.
- **Fix:** A favored query isn't saved if that takes under half the cell's rate, and the queue couldn't be cleared so in a deadline. The tenant then has 95%; the first backlog still costs it.
- **Test:** `TestAFavoredTenantsBacklogDoesNotStandForGood`.
