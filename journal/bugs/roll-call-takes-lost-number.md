# The roll call's version took a lost cut's number

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** Dispatchers were cut off during a cut, and the controllers returned on older disks. The cut was undone, with no halt.
- **Cause:** Numbers weren't skipped if a dispatcher vouched, though it may have missed versions. The cloud's mark then named a version that existed.
- **Fix:** Every roll call skips numbers.
- **Tests:** `TestACutThatNoDispatcherHeardOfIsNotLostUnnoticed`.
