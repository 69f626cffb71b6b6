# An export lost the file's floors if the default model had a demand of its own

- **Found by:** a reading of the code, since a pipeline's first stage is often the default model, and never has a share.
- **How it showed:** With `demand_qps: auto` and `floors` for the other models, `export` and `diff` showed no floors. If the default model's own demand was `auto`, its floors were exported as the file's.
- **Cause:** Both kinds are saved in the default model's list, and the export took that list for the file's.
- **Fix:** The export divides the list by each floor's mark, and an apply writes both kinds together.
- **Test:** `TestTheFloorsOfTheFileAndOfADefaultModelWithItsOwnDemandStayApart`.
