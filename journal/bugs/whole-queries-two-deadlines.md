# An overload of whole queries with two deadlines missed what it had admitted

- **Found by:** an independent test, on real processes.
- **How it showed:** 2 to 4% of the admitted queries, all large ones of the longer class.
- **Cause:** Admission counted only the queries ahead. Urgent ones kept passing a large one, until it had too little time left.
- **Fix:** A query may pass a more patient one only if that keeps a fifth of its time spare. After such a refusal, patient queries may wait half as long, which leaves room for the urgent.
- **Test:** `TestAnOverloadOfWholeQueriesWithTwoDeadlinesMissesNoneThatItAdmits`.
- **What failed:** Ordering the queue by the middle of each query's time: 3% were missed, and the long class shut the other out. Judging the wait by the mean size: 1.1%.
