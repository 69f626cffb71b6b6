# A client couldn't send a model's own tensors through a cell that would pass them on

- **Found by:** an independent test, on real processes.
- **How it showed:** `unavailable` for as long as the client was cut off from the model's cell, or reached only a standby. Also for the name `ranker`, and for a generated ID. Without a list, a named version was refused by the cells that lacked it.
- **Cause:** A dispatcher named only its own cell's signatures, and only gateways steered by version.
- **Fix:** It also names what its relay reaches, and passes a query to the cell that has its version. The Go client reads `ranker` as the default model, and says `overloaded` for a generated ID.
- **Tests:** `TestAClientThatReachesOnlyAStandbyLearnsWhatTheModelTakes`, `TestAClientThatIsCutOffFromAModelsCellLearnsWhatItTakes`, `TestANamedVersionIsFoundInAnotherCellWithoutAList`, `TestTheDefaultNameFindsTheSoleModelsTensors`.
- **What failed, or was guessed wrong:** Two cells that repeated each other's lists would keep a dead model alive, so only standbys repeat them to dispatchers.
