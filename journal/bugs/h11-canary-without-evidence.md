# H11: a canary passed on the lack of bad news

- **Found by:** an independent test, on real processes. Reading the code gave the canary that refuses everything, the one that keeps dying, and the time that started again.
- **How it showed:** A canary that hung, or took none of the callers' tensors, passed with no failure counted.
- **Cause:** Queries were counted for the version that scored them, and the time alone passed a canary. Each new leader, and each gap in the summaries, started that time again.
- **Fix:** It passes once it has answered 20 queries, and its shoppers were answered as often as the others, with refused and diverted queries counted. Diverted queries in over 10 separate seconds roll it back, and so do three losses of machines. The time adds up, and is saved in steps while the canary does well.
- **Tests:** `TestACanaryPassesOnlyIfItsShoppersAreAnswered`, `TestACanaryOutlastsOneShortAbsence`, `TestACanaryWhoseMachinesKeepDyingIsRolledBack`, `TestTimeBakedOutlastsLeadersAndSilences`.
- **What failed, or was guessed wrong:** Counting a diverted query as a failure would roll a good canary back for one lost machine, or for the moment in which routers have the old weights. Refusals can't fail it either, since the old version has more to spare in an overload. Both only hold it back. The counts aren't saved, so a new leader gathers its own.
