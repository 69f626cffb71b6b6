# Whole queries that take most of their deadline are under-rated

**Still open.** An independent test found 60 machines rated at 58% of their limit, with queries that take 207 ms of 290. At 80% they answered every query in time.

The same pool as one cell is rated over 80%. As three cells of 20, each has too little slack to queue, and the rehearsal plays one cell by itself. No fix was tried. The rating errs low.

`TestKnownIssueWholeQueriesThatTakeMostOfTheirDeadlineAreRatedNearTheLimit` shows it.
