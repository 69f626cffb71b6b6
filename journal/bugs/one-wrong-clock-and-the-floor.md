# One wrong clock moved a registrar's floor for good

A registrar that starts can't know which timed IDs its last run granted, so it refuses all that were born up to then. It read its wall clock for that once, at the start, and kept the result as a birth.
An independent check found two ways in which one wrong clock broke that. Neither was released.

- **A second response.** Two registrars granted an ID. One died. The other lost power, and booted with its clock 20 s behind, so its floor was under the ID's birth. It granted the ID again with the third.
- **A lasting outage.** All three restarted, one with its clock a year ahead. The others copied its floor, and passed it on in their copies and folders. No timed ID could win for a year.

**The fix.** The guess is kept as a time on the node's own clock, and passed on as an age. It becomes a birth only at each vote, by the wall clock as it then is. The reserver works it out too, by its own clock,
and doesn't count a grant under it. What is lost: if the clocks were right at the start and are all set back later, the guess goes back with them. The witnesses' word, which is a real birth, does not.

**Tests:** `TestOneClockThatIsBehindAtABootLetsNoTimedIDWinAgain` and `TestOneClockThatIsAheadAsAllRestartDoesNoLastingHarm`.
