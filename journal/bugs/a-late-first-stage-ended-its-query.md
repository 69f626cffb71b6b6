# A first stage that was a little late ended its query

**Found by** an independent tester. It was a known issue.

**How it showed.** The first stage took 800 ms of a deadline of 1 s, and the second needed 5. The query ended as `deadline exceeded`.

**Cause.** A cell gives a call up an eighth after its deadline, and the first call's is only its stage's share.

**Fix.** The cell waits for it until the query's own deadline, unless a fallback can use that time. A later stage that then has under half of its time may refuse, and that doesn't shrink the window.
A first call that its cell passes to another is still given up there at the usual time.

**Test.** `TestALateFirstStageLeavesTheNextTheRestOfTheTime` in `pipeline`.
