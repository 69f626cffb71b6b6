# An ensemble's steps were never unloaded, or were unloaded under it

- **Found by:** a reading of Triton's source, and a stand-in that follows it.
- **How it showed:** Each renewal left a step in memory, until no version fitted. Renewing a model that was also a step stopped its ensemble on every machine at once.
- **Cause:** The worker knew nothing of steps.
- **Fix:** It reads the loaded ensembles before an unload. Steps go with the last ensemble that needs them, and never before.
- **Cost:** An unload makes one call for each loaded model.
- **Test:** `TestAnEnsemblesStepsAreUnloadedWithTheLastThatNeedsThem` and `TestAVersionThatIsAStepStaysWhileItsEnsembleDoes`.
