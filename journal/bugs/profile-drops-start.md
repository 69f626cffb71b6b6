# A catalog from `profile` stopped a real model's cluster from renting

- **Found by:** a reading of the code, confirmed by the test below.
- **How it showed:** After `larkspur catalog`, a higher demand rented nothing, and nothing said why.
- **Cause:** The file replaced each type whole. It has no `start` or `instance_types`, and a real model's cluster rents no type without them.
- **Fix:** With a real model, a type keeps both if the file gives none.
- **Tests:** `TestANewProfileKeepsHowATypeIsStarted`.
- **What failed, or was guessed wrong:** Nothing.
