# Calls that queued behind a paused gateway got predictions long after their deadlines

- **Found by:** An independent tester, on real processes.
- **How it showed:** Of 20,000 undated gRPC calls that were made during a pause of six deadlines, 18,976 got predictions.
- **Cause:** Calls counted from the start of the pause only until their client answered a ping. A library answers ahead of the calls that it has no stream for, and ahead of the bodies of those that it has begun.
- **Fix:** A request that began in the queue keeps its date. A client that has met one of our limits counts as draining its queue until its pace has halved for three spans. An earlier attempt waited only until the client had room, and left 1,010 to 5,094: grpc-go has room long before its CPU has let every call go. With grpc-go, none of 20,000 got a prediction in four runs.
- **Cost:** Such a client's fresh calls are refused for about 0.2 s after its queue has drained. One whose pace never falls is refused for as long as the pause lasted, between 2 and 5 s. Past that, queued calls can't be told from fresh ones, and count from their arrival.
- **Test:** `TestCallsThatALibraryKeptBackInOurPauseCountFromItsStart`, `TestABodyThatAPingOvertakesStillCountsFromOurPause` and `TestAClientThatNeverLetsUpAfterOurPauseIsSoonServedAgain`.
