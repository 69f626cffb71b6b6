# R5: a running dispatcher took workers of a type that the catalog had dropped

- **Found by:** an independent test, on real processes.
- **How it showed:** They served until the dispatcher restarted.
- **Cause:** Types were only ever added.
- **Fix:** A worker is judged by the catalog in use, as it joins and at each version.
- **Tests:** `TestRunningNodesActOnAVersionAsNewOnesDo`.
- **What failed, or was guessed wrong:** Nothing.
