# T11: the rating counted on a server that a query may not use

- **Found by:** a reading of the code.
- **How it showed:** Two real servers were rated for a mix whose largest query needs both. It was late even on an idle pool.
- **Cause:** A split query is kept off one real server, so that it can't crash them all. The rehearsal didn't do that.
- **Fix:** It does, for a catalog that is marked `real` and a pool of one cell. Such a pool is rated 0, so the planner takes a larger one.
- **Test:** `TestTheRatingHoldsForQueriesThatNeedEveryServer`.
- **Not tried:** Letting such a query use the last server. One fatal query could then empty the pool.
