# Calls that queue behind a paused gateway get predictions long after their deadlines

- **Found by:** An independent tester, on real processes. It is still open.
- **How it showed:** Of 20,000 undated gRPC calls that were made during a pause of six deadlines, 18,976 got predictions.
- **Cause:** Calls count from the start of the pause only until their client answers a ping. A library answers ahead of the calls that it has no stream for, and ahead of the bodies of those that it has begun.
- **Fix:** Only for the bodies: a request that has begun keeps its date. For the rest, we tried counting a client as draining its queue until its pace had halved, for up to 5 s. On four cores no call got a prediction, but an independent tester on three saw 594 to 4,523. Another found that a steady caller with no queue never halves its pace: its fresh calls were refused past the excused 10 s, and a window had 69% in time. That was worse, and was undone.
- **Cost:** None for what is kept.
- **Test:** `TestABodyThatAPingOvertakesStillCountsFromOurPause`, `TestAClientThatNeverLetsUpAfterOurPauseIsSoonServedAgain` and `TestKnownIssueCallsThatQueueBehindAPausedGatewayGetNoLatePrediction`.
