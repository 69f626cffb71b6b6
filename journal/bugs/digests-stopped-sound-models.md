# The digest and its reads stopped sound models

- **Found by:** an independent tester who read Triton's source, with a stand-in on real processes.
- **How it showed:** A Python model from a bucket had 0 of 100 answers once its first machine was replaced. A second type with `model.pt2` lost the name. A slow index stalled every model at each unload.
- **Cause:** The digest covered a temporary path and a file name that Triton fills in. Each batch waits for a read that shares a thread with the index.
- **Fix:** Neither counts, and a [slow index isn't read](../only-vouched-machines-answer.md#false-alarms) while versions serve.
- **Tests:** `TestAPythonEnvironmentFromABucketKeepsItsDigest`, `TestAnAOTInductorModelHasTheDetailsOfItsONNXExport`, `TestAnUnloadBehindASlowIndexCostsAnotherModelNothing`, `TestAnUnloadNeedsNoIndexThatIsSlowOrFails`, `TestAVersionIsUnloadedThoughTheIndexFailsOnce`.
