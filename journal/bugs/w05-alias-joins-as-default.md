# W5: a worker of an unlisted model named `ranker` joined as the default model

- **Found by:** an independent test, on real processes.
- **How it showed:** Half of `shop`'s queries had `ranker`'s scores.
- **Cause:** Aliases were accepted from workers as well as from requests.
- **Fix:** `config.Routes.RunBy` knows a real model by its own name alone.
- **Tests:** `TestOnlyItsOwnModelScoresAQuery`.
- **What failed, or was guessed wrong:** Aliases can't be for requests only: the first simulated machines call themselves `two-tower`, which is an alias. They keep that, but never `ranker`.
