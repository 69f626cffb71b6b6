# An EC2 instance that had ended and lost its tags kept its money

- **Found by:** an independent tester, on real processes.
- **How it showed:** Two of four machines weren't replaced, though EC2 said "terminated" to some 50 look-ups.
- **Cause:** Replies were filtered by the cluster's tag, even for instances that were asked for by ID.
- **Fix:** A look-up by ID believes an end whatever the tags. A release also marks up to three instances that stay, since the halt's evidence was in those tags too.
- **Test:** `TestAnInstanceThatHasEndedNeedsNoTags`, `TestAReleaseMarksAnInstanceThatStays`.
