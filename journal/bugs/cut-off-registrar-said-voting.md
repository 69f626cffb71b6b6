# A registrar that was cut off from the others said that it voted

**Found by** an independent tester, who cut one off from the other two. All stayed ready, so a rolling restart by the manual stopped IDs for 8 s.

**Cause.** "Voting" was set once and never looked at again. The votes did still count, but no restarted peer could be accepted across the cut.

**Fix.** Each dispatcher says how many voters it reaches. A registrar that has reached fewer for 10 s isn't ready, shows as `recovering`, and logs why. A dead peer doesn't count, since dispatchers miss it too. Both ends of a cut are unready, as neither can tell whose fault it is.

**Test.** `TestARegistrarIsNotReadyWhileItIsCutOffFromOneThatRuns`.
