# A model that was being retired took a demand

- **Found by:** an independent reading of the code, confirmed in virtual time.
- **How it showed:** The change was acknowledged, rented nothing, and went with the model.
- **Cause:** Only a version's demand was checked for that.
- **Fix:** A change for such a model is refused.
- **Test:** `TestAModelThatIsBeingRetiredTakesNoDemand`.
