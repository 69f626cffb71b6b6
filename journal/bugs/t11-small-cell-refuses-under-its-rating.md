# A small cell of accelerators refused load under its rating

- **Found by:** a search of pools with no fault played.
- **How it showed:** Eight accelerators with a deadline of 45 ms refused over 1% from 0.87 of their rating up.
- **Cause:** A small cell tells an overload by comparing arrivals with its capacity. It used the capacity at its present batch length, which it keeps just long enough for the load. So a type that gains much by longer batches always looked overloaded.
  The rehearsal had the same fault, but less of it at the rating, and its search never tries a lower rate.
- **Fix:** Arrivals are compared with the capacity at the longest batch.
- **Test:** `TestASmallCellOfAcceleratorsRefusesNothingUnderItsRating`.
- **Wrong guess:** that the rehearsal was too hopeful. A lower rating would have missed as much.
