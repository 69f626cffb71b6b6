# A model with short deadlines made another model's machines outliers

- **Found by:** a reading of the code.
- **How it showed:** In virtual time, stalls of 8 ms made a machine with 60 ms an outlier, once a model with 5 ms was listed.
- **Cause:** Every threshold, and every machine's capacity, went by the shortest or longest deadline of any model.
- **Fix:** Those for a machine go by its own model's.
- **Tests:** `TestAMachineIsJudgedByItsOwnModelsDeadlines`.
- **What failed, or was guessed wrong:** Nothing. The thresholds for a whole host still go by the shortest deadline of all.
