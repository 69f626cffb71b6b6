# Two copies of a stopped registrar's folder both voted

**Seen.** A registrar was stopped in good order, and its folder was copied. The two were started on two sides of a partition, and both sides won each ID.

**Cause.** The mark of an orderly stop proves that the last process has ended, but not that only one folder has the mark.

**Fix.** The next start [must be recorded](../registrar-identities.md#two-copies-of-a-stopped-folder) before it votes.

**Test.** `TestTwoCopiesOfAStoppedFolderMakeNoSecondMajority`.
